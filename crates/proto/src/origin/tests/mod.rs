mod browser;
mod separate_tracker;
