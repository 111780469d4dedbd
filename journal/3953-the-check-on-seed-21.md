# 3953. The check of the promises on seed 21

The whole check ran on an idle machine at `6484979e`, and kept 144 of 146 promises. Neither fault is fixed, and neither run was repeated.

- **P192, in `trackers`.** The bills had 105.5% of nginx's 145 MB, where 3% is allowed. A tracker and then the origin are killed in that run. On seed 20 it had 102.2%. It was not traced.
- **P246, in `televisions`.** A stranger asked for a payer's segment with its secret altered, and got 503 where 403 or 404 is promised. No video was given. By reading, the address still had the payer's ticket, and a full edge is tested before the ticket's count of addresses.

On seed 20, at `17fa1030` and partly beside other load, it broke P3, P55 and P199, and kept these two.
