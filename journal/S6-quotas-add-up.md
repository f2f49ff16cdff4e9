# S6: one user's quotas add up to more than 1.5 GiB (open)

2027-01-05

**How it showed.** An independent review ran several of test/attack's floods at once, beside 8,800 connections of the same user:
`go run ./test/attack -for 50s all-at-once`. A replica reached 2,426 MiB. The bystander's longest wait was 2.6 s, and 4.3 s in a similar
run, with one election in each. Five replicas and the attacker shared three cores, so those waits may be the machine's.

**Cause.** Each quota is kept, but nothing bounds their sum. A profile showed 1.2 GiB live: requests, frames and the disk's buffers, and 190 MiB
of TLS buffers. Stacks come on top. The collector then lets the heap grow by half.

**What was tried.** With `GOMEMLIMIT=1300MiB` the peak was 1,337 MiB. That was not made the default. Nearly all of it was live, so it is no
bound, and a replica whose honest state is larger would collect without pause. The cure is one budget for a user that covers all three doors and
the connections themselves. It was not attempted.

**Test.** `TestOneUserCannotTakeAReplicaPastItsMemory` in test/attack, which is expected to fail. It needs a minute and 10 GB, so it runs only
with `TIDELINE_ATTACK=1`, and otherwise `make test` lists it as not run.
