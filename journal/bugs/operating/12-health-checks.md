# Idle readers made health checks fail

Found at a6f969f, and fixed in 351f09f.

**How it showed.** With 4,096 idle follows open, `/healthz`, `/readyz` and `/metrics` answered 503.

**Cause.** They shared the HTTP door's places with every other request.

**Fix.** They take no place there, and one user cannot have all the places.

**Test.** `TestHealthChecksAndMetricsAnswerWhenTheDoorIsFull` and `TestHealthChecksAnswerAUserWhoHasNoConnectionLeft`.

**Cost.** One user gets at most three quarters of the door.

**Review.** In the first reproducer all three answered 200.
