# 1745. Requests that race

**Found by** the outside check of 0.5.0, among its leads. Two `PUT`s of one name, a free one and a paid one at different servers, both got 201. A `PUT` that raced a `DELETE` got 404, though it had been made.

**Cause.** Each server asked the other what it had, and then added its own. The answer looked the stream up again after the change.

**Fix.** A server's messages name the streams that it is about to add. Each waits while the other is adding that name, and the standby gives way. A claim lapses with its request, so a stalled server holds up nothing for good. The answer is made from the record as it was committed.
Having the first server add for both was rejected: the standby could then refuse a request that had taken effect.

**Test.** `of_two_requests_that_race_to_add_one_name_only_one_does`.
