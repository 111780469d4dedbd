mod assembly;
mod clock;
mod delay;
mod leases;
mod playout;
mod uplink;
mod wariness;
