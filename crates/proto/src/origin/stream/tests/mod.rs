mod publish_queue;
mod segmenter;
