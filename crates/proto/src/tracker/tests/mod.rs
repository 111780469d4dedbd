mod admission;
mod ipv6;
mod load;
mod origin_slots;
mod peer_table;
mod separate;
mod survey;
mod tab;
