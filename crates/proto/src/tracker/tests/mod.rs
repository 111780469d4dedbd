mod admission;
mod ipv6;
mod load;
mod origin_slots;
mod peer_table;
mod survey;
mod tab;
