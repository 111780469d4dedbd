"""Broadcasts as on match day: two origins, nginx as an edge, renditions, tabs and two releases."""
