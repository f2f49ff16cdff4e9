# kafka-8: a request may name only half of the stated topics

2027-01-09. **Open.** Found by an independent test of the Kafka door, on real processes.

**How it showed.** A Metadata request for 32,768 topics got a hang-up, and one for 16,384 was served.

**Cause,** from reading. The catalog refuses more than `MaxCatalogTopics`, which the broker's `consult` takes for an outage.

**To try.** No fix has been built. Ask the catalog in pages.

**Test.** `TestMetadataMayNameTheStatedNumberOfTopics`.
