//! The lab's measuring side, fed by hand so that every answer is known beforehand.

mod definitions;
mod figures;
mod output;
mod promises;
mod scenarios;
mod script;
mod source;
