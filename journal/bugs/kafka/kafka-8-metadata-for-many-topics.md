# kafka-8: a request may name only half of the stated topics

2027-01-09. Fixed. Found by an independent test of the Kafka door, on real processes.

**How it showed.** A Metadata request for 32,768 topics got a hang-up, and one for 16,384 was served.

**Cause.** The catalog refuses more than `MaxCatalogTopics`, which the broker's `consult` takes for an outage.

**Fix.** The door's limit on a request's items and the catalog's on its topics are one constant, 32,768. That covers every request that names topics or transactional IDs.
A page of a listing stays at 16,384. Asking in pages was the first idea, but it needs code to join catalogs of different terms.

**Cost.** One catalog can be twice as large, and a group's member may subscribe to twice as many topics. No format changes.

**Test.** `TestMetadataMayNameTheStatedNumberOfTopics` fails without the fix.
