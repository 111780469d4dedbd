//! Swarms of the shipped core, in simulated time. They are one program so that they run side by side.

mod admission;
mod edge;
mod everyday;
mod few_parents;
mod gate;
mod instruments;
mod match_day;
mod reachability;
mod remainder;
mod renditions;
mod seniority;
mod servers;
mod simulated_swarms;
mod small_swarms;
mod standby;
