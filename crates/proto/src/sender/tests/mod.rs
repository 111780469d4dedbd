//! A parent, as its children see it.

mod bookings;
mod overdue;
mod pacing;
mod pulls;
mod pushes;
mod rig;
mod seeding;
