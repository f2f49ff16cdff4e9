# The Kafka door saw only the first page of topics

**Found by** two independent tests. Beyond 16,384 streams a KIP-848 consumer got no record and no error.

**Cause.** A listing of topics goes on from `NextName`, and `eachTopic` looked at `Next`, which only other listings set. So IDs and patterns matched only the first page.

**Fix.** It follows `NextName`. A lookup by an unknown ID now costs a whole listing.

**Test.** `TestAnIDFitsOnlyItsOwnTopicOnAnyPage`.
