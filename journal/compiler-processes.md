# Compiling in processes of its own

## The problem

A keeper compiled on threads of the substation controller's process, one job at a time. Two reproductions showed what the
role `operate` could do with one `deploy --shadow`. A program of 3.6 kB aborted each leader in turn, because the client
retried at the next. A slow program blocked every fact and revocation, while `status` looked well.

## Options

These were weighed by argument. Only the last was built.

- **Count work and memory inside the compiler.** Every loop and allocation of the compiler and the reference would have to
  take part, now and after each change. The language's limit on one view was such a count, and forty views got round it.
- **One process for each job.** It is the simplest, but each put would send and parse the whole grid model again, and no
  planner could be kept from job to job.
- **Long-lived processes, one for each kind of work.** The kernel enforces the memory limit (`RLIMIT_DATA`), and the keeper
  the deadline. Only what the other end lacks crosses the pipe: a grid model once, and then the slices that changed. The
  facts, the lineage and the kept programs still cross with each job.

`watch`, `why` and the shadow's comparison run the reference, which can need far more than the compiler on the same
program. So the whole inspector moved too, and the keeper only carries its questions to controllers and their replies back.

Running out of time or memory is a refusal like any other, and refusals are logged. That is why the error comes once: a
retry, at any leader, finds the refusal in the log.

## Smaller choices

- **The deadline is 25 s** because commands wait 30 s by default. With a longer one the operator would see "unknown" and not
  the reason. Work on the program in force gets 100 s, so that a busy board does not refuse a revocation.
- **Work whose process dies is tried once more.** The keeper cannot tell a bad program from a process that was killed, or
  that earlier work had filled. A bad program thus costs two compiles.
- **A shadow is judged beside other changes,** but saved only between two of their jobs, since a job is told which revision
  comes next. Shadows also have their own share of the queue. Otherwise 64 waiting shadows would turn a revocation away.
- **The process seals the slices,** so it is given the controller's key. It runs as the same user and could read the key
  anyway. The boundary is against cost, not against a compiler that has been taken over.

## Facts that cannot end

All facts whose time was up were ended in one job, so one that the program needed kept all the others in force. A refused
group is now halved until the culprit is alone. Trying each fact alone from the start would be simpler, but two facts may
only be able to end together. The halving is done by the keeper and not inside the job, so it also works when the job dies.

## Limits

- A slow *deploy* by an administrator still holds up later changes, for 25 s at most.
- Five processes may each reach the memory limit at once. They ask Linux to end them first.
- Two drafts that are checked at once share a process, so a bad one can fail the other.

`cargo test -p poletop --test operator costly_programs` repeats the three cases on real processes.
