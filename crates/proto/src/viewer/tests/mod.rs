mod assembly;
mod clock;
mod delay;
mod leases;
mod membership;
mod playout;
mod uplink;
mod wariness;
