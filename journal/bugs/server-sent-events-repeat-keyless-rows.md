# Server-sent events of several shards repeated a keyless table's rows

**Found by** a tester in the code, and reproduced by a developer.

**Symptom.** A consumer that reconnected with `Last-Event-ID` after each snapshot row received the first row four times. Without a key, that looks like four equal rows.

**Cause.** Only about one event a second had an id, and that id preceded its event.

**Fix.** Each snapshot row of a keyless table has an id, with the cursor after that row. Other events can still repeat, which their tokens or keys show.

**Test.** `AddedShardIT.serverSentEventsOfBothShardsRepeatNoKeylessRow`.

**Cost.** Each such row carries the positions of all subscribed shards.
