# Layers and names

## The problem

A reader from MPI or NCCL met a private language: `Ground`, `Seating`, `Verb`, `Switchboard`, `Conductor`. 38 type names were each declared in two or more of the
library's headers. `runtime` was 108 flat files with five jobs. And since include paths are transitive, the C binding could include the engine.

## Layers

`runtime` became `os`, `config`, `transport`, `bootstrap` and a small `runtime`. `bench` gave up `workload`, so `report` and `check` no longer
depend on the benchmark or the simulator. `plan` gave up `verifier`, and its building blocks are in `patterns/`. One include pointed upward: the
connector asked the local ranks' socket whether a process's memory can be reached. That is now `os/process_memory.hpp`.

| to refuse a wrong include | |
| --- | --- |
| Private include paths | A layer's headers include lower ones, so its users need those paths too. That was the hole. |
| C++20 modules | Not in GCC 12 with CMake 3.25. |
| **Search each layer's own files as it builds** | 15 lines of shell, and the error names the line. |

## Names

Types were renamed by what each identifier refers to, with libclang, since `Share` alone had four meanings. Variables followed their types.
The class that makes connections is `Connector` and not `ConnectionManager`, since the style has no "manager".

Older pages of this journal, and the raw results, may still use the words on the left.

| where it was | old and new |
| --- | --- |
| `plan` | Ground → PlanContext, Site → CommTopology, Bid → Estimate, Deal → BlockCyclic, Strands → Subflows, Share → Chunk, Shares → Chunks, Seat → LinePlace, Sweep → LinePass, Sweeps → LinePasses, Cargo → LineTraffic, Burden → ResourceLoad, Lie → Orientation, Frame → OrientedGrid, Fork → TreeFlows, Facing → TorusView, Way → FlowRoute, Path → SplitPath, Wiring → AdjacencyTable, Routed → RoutingCost, Move → FlowStep, Verdict → Verification, Itinerary → SnakeLayout, Tracks → Trunks, Track → Trunk, ShareSet → ChunkSet, Freight → TripBytes, Coil → RowRings, Course → RingOrder, Journey → TripLayout, Junction → SnakeFlows, Layout → ChainLayout, Travel → TreeDirection, Stream → LineStream, Streams → LineStreams |
| `plan::verifier` | Piece → TermRange, Network → ProcessNetwork, Terms → TermTable |
| `engine` | Seating → RankMap, Sites → RankMapCache, Seat → LocalView, Group → CommState, Groups → CommTable, Family → SplitRecord, Surroundings → NodeContext, Issue → CollectiveArgs, Verb → Opcode, Tally → RecoveryReport, Progress → CommProgress, Appraiser → SlowdownReporter, Counted → NodeCounters, Ask → NodeRequest, CallForm → CallSummary |
| `engine::Execution` | Inlet → RecvChannel, Outlet → SendChannel, Trail → FirstUse |
| `client` | Standing → CommStatus, Report → OutcomeData, Members → MemberList, Scratch → ScratchBuffer, Style → CallStyle, Pending → PendingCall, Identity → CommIdentity, Handle → CommHandle |
| `membership` | Standing → MemberState, Witness → EventSink, Point → EventKind, Ledger → OpenCollectives |
| `fabric` | Message → Encodable |
| `runtime` | Switchboard → Connector, Line → PeerSocket, LineNumber → ConnectionId, InletFiles → ShmRingFiles, InletWriter → ShmRingWriter, InletReader → ShmRingReader, CallTaker → Acceptor, FurtherRanks → LocalRanks, FurtherRank → LocalRank, FirstRank → NodeLeader, RankLine → LocalRankSocket, NeighbourCall → NeighbourGreeting, RankCall → RankGreeting, AdminCall → AdminGreeting, Stranger → HandshakeError, Deadline → SocketTimeout, Terms → AgreedSettings, Job → JobConfig, Strike → FaultInjection, Launcher → LauncherKind, Task → Coroutine, WayToNode → NodeClient |
| `observe` | Tape → EventRing, Call → RecordedCall, Progress → CollectiveProgress, Survey → JobStatus, Moment → TimedEvent |
| `launch` | Bulletin → GossipLog, Standing → LauncherStatus, Share → LocalProcesses, AdminErrands → AdminClient, Job → JobSpec, Command → CommandLine, Channel → LauncherChannel, Directions → JobLocator, Process → ProcessInfo, Stream → OutputStream, Observer → LauncherObserver, Layout → JobLayout, Scratch → ScratchFolder, Task → SchedulerTask, Census → MajorityCheck, Count → NodeCount, CensusReport → MajorityReport |
| `bench` | Conductor → BenchRunner, Casting → CallParams, Cue → CallIndex, Exercise → CallFixture, Chronicle → FaultTimeline, Diary → HistoryWriter, Production → BenchConfig, Controls → JobControls, Ledger → ResultBuilder, Progress → ProgressCallback, Surroundings → RankEnvironment, Share → MachineShare, Strike → InjectedFault, Venue → RunInfo, Footprint → BufferSizes, Step → WorkloadStep, Sweep → SizeSweep, Report → RankReport, Group → RankGroup, Team → BenchCommunicator, Machine → MachineResources, Members → SharedMembers, Buffer → ByteSpan, Path → MachinePair, StepTally → StepTotals, PartTally → PartTotals, Section → TomlTable |
| `check` | Path → MachinePath, Resource → SharedResource, Survey → CheckRun, Verdict → CheckReport |
| `history` | Outcome → HistoryOutcome, Call → HistoryCall, Collective → HistoryCollective, Communicator → HistoryCommunicator, Line → HistoryLine |
| `sim` | Program → RankProgram, Stage → SimContext, Home → HostNode |
| `mpi` | Buffer → PackedBuffer, Footprint → RankSpread |

## What was checked

In 1,000 seeded schedules of each of the three families, every packet had the same header, times and bytes before and after (`HASH_PACKETS=1`).

Four alternate runs of the main job on 1,024 processes ([raw](../../results/main-job/layers-and-names.txt)) took a median of 1.065 of the bound before, and 1.063 after. Their CPU was 41 to 55 s
a timestep before and 42 to 53 s after, with medians of 43 and 47. That is too noisy to show the 3% that was asked for.

## Not yet done

Many comments, messages, functions and local variables still use the old words, such as toll, line, to call and patience.
