# 3206. Dropping a seller threw out viewers who rewound

**Found by** the seventh outside check. After `ticket-issuer` was changed on air, a viewer who had rewound, or who did so later, was told that their ticket was invalid. The manual lets them stay.

**The cause.** A live viewer has a pass, but each lease on old video checks the ticket again, by the present sellers.

**The fix.** A former seller's ticket is good for old video, and for an HLS replay, if the origin's count already has it. So a stolen key still makes no new ticket.

**What is left.** A separate tracker's count is not the origin's, and no count outlasts a restart. Such a viewer cannot rewind, but now goes back to live video instead of being stopped.

**The tests** are `a_former_sellers_ticket_is_good_only_if_it_was_in_use` and `player/change_of_seller_cuts_off_a_rewound_viewer.mjs`.
