mod browser;
mod publish_queue;
mod segmenter;
