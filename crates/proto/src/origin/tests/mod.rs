mod browser;
mod dates;
mod separate_tracker;
