// How ranks and commands tell their machine's launcher something: by notes, which are files in its
// private folder. That needs no port and no key, and a note outlasts the process that left it.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>

#include "config/run_id.hpp"
#include "grid/shape.hpp"
#include "gridcast/types.hpp"
#include "os/descriptor.hpp"

namespace gridcast::bootstrap {

// Ends the job on every machine.
struct StopOrder {
  // What follows from an order goes by this, since a program may fail with any code.
  enum class Kind : std::uint8_t {
    failure,
    stop,           // For good, as by `gridcast stop`.
    at_checkpoint,  // From ranks that have confirmed it, and all get `stopped`.
    for_now,        // Among launchers of a named run that have no ranks. It can be resumed.
    out_of_spares,  // It only follows from deaths, so the first of those gives the code.
    mishap,         // It ends a named run's attempt as a failure does, but is not the program's.
  };
  static constexpr int kUnavailable = 69;  // EX_UNAVAILABLE
  static constexpr int kSaved = 75;        // EX_TEMPFAIL
  static constexpr int kStopped = 143;     // As by SIGTERM.

  int code = 1;  // That the launchers exit with.
  std::string why;
  std::uint32_t told_of = 0;  // The aborting rank's note of that name.
  Kind kind = Kind::failure;

  static StopOrder stop(std::string why) { return {kStopped, std::move(why), 0, Kind::stop}; }
  static StopOrder at_checkpoint() {
    return {kSaved, "it has saved to disk, and can be resumed", 0, Kind::at_checkpoint};
  }
  static StopOrder for_now(int code, std::string why) {
    return {code, std::move(why), 0, Kind::for_now};
  }
  static StopOrder mishap(std::string why) { return {1, std::move(why), 0, Kind::mishap}; }
  bool ends_only_an_attempt() const { return kind == Kind::failure || kind == Kind::mishap; }
  // Launchers that were given different orders all end with the one that comes first by this.
  bool precedes(const StopOrder& other) const {
    return std::tie(told_of, code, why) < std::tie(other.told_of, other.code, other.why);
  }
  auto fields() { return std::tie(code, why, told_of, kind); }
  bool operator==(const StopOrder&) const = default;
};

class Mailbox {
 public:
  static constexpr std::string_view kJoining = "joining-";  // And a rank that has called join().
  static constexpr std::string_view kJoined = "joined-2";   // The job has had its first map.
  // These two are the launcher's: the machines that it cannot reach, and its state folder.
  static constexpr std::string_view kAbsent = "absent";
  static constexpr std::string_view kState = "state-folder";
  // So are these. Ranks take the run and the key from here, so no setting can part them from their
  // launcher. `gridcast status` prints the commands, and `gridcast stop` waits for the grace
  // period.
  static constexpr std::string_view kRun = "run";
  static constexpr std::string_view kKey = "key";
  static constexpr std::string_view kAddresses = "addresses";  // It changes if a machine moves.
  static constexpr std::string_view kWaysBack = "ways-back";
  static constexpr std::string_view kRetiredNodes = "retired-nodes";
  static constexpr std::string_view kStandby = "standby";
  static constexpr std::string_view kGracePeriod = "grace-period";
  static constexpr std::string_view kEnvironment = "environment";  // That ranks are started with.
  static constexpr std::string_view kVariables = "variables";      // The digest of the launcher's.
  // The job is finishing, and no other machine has a process left.
  static constexpr std::string_view kFinishesLast = "finishes-last";
  // The file that `gridcast stop --at-checkpoint` makes for tools/gridcast-resume.sbatch.
  static constexpr std::string_view kStopVerdict = "stop-verdict";
  // It has signalled its ranks, and their grace period runs. They may be saving.
  static constexpr std::string_view kWarned = "warned";
  // Ranks leave the first, and then look for the second in each blocking save.
  static constexpr std::string_view kSavesToDisk = "saves-to-disk";
  static constexpr std::string_view kStopAtCheckpoint = "stop-at-checkpoint";
  // Its text changes whenever a rank has written a piece of a checkpoint.
  static constexpr std::string_view kDiskProgress = "disk-progress";
  // When the newest confirmed checkpoint was written, in seconds since 1970.
  static constexpr std::string_view kNewestOnDisk = "newest-on-disk";
  // A launcher cannot watch over a library whose notes or admin replies differ from those it knows.
  // So a library looks for this note. Raise the number with any change to these formats, or to
  // what launchers tell each other: they hear only those that have the same.
  static constexpr std::string_view kLauncherVersion = "launcher-version-17";  // Before kState.
  // What a library that does not look for that note leaves in place of kJoined.
  static constexpr std::string_view kEarlierLibraryJoined = "joined";

  // With an empty `folder` there is no launcher, and notes go nowhere.
  explicit Mailbox(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Empty if there is no launcher.
  std::filesystem::path place_of(std::string_view name) const {
    return folder_.empty() ? folder_ : folder_ / name;
  }
  // Returns whether it could.
  bool leave(std::string_view name, std::string_view text = {}) const;
  // Keeps the same file, so that whoever has it open can read the last text after the folder is
  // gone. The text ends at a zero byte. The file keeps its room, so this works on a full disk.
  void rewrite(std::string_view name, std::string_view text, std::size_t room = 16 << 10) const;
  std::optional<std::string> read(std::string_view name) const;
  // Such a note is a symbolic link, which needs no room, and so can be left on a full disk.
  void leave_number(std::string_view name, int number) const;
  std::optional<int> read_number(std::string_view name) const;
  void remove(std::string_view name) const;
  // Whether `later` is there, but not the note that this version would have left before it.
  bool is_of_another_version(std::string_view later, std::string_view version) const;
  // Reads it and removes it.
  std::optional<std::string> take(std::string_view name) const;

  // For the launcher. An order that a full disk has no room for then comes through a named pipe.
  void open_stop_pipe();
  bool order_stop(const StopOrder& order) const;
  std::optional<StopOrder> stop_order();
  void forget_stop_order();

  // None if there is no launcher, or it has yet to found its run.
  config::RunId run() const { return config::parse_run(read(kRun).value_or("")); }
  // How the names of the notes begin by which a rank counts its joins (runtime/stage.hpp).
  static std::string stages(Rank rank) { return "stage-" + std::to_string(rank) + "-"; }
  // Its script has called join() again, in a way that can never get in.
  static std::string turned_away(Rank rank) { return stages(rank) + "turned-away"; }
  void remove_all(std::string_view prefix) const;

  static std::string joining(Rank rank) { return std::string(kJoining) + std::to_string(rank); }
  bool any_joining() const;
  bool any_joined() const { return read(kJoined) || read(kEarlierLibraryJoined); }
  // It is there until join() returns or throws, and holds what join_of() gave.
  static std::string in_join(Rank rank) { return "in-join-" + std::to_string(rank); }
  // A program may join another job than the launcher's, with other nodes or under another number.
  static std::string join_of(int process_group, std::size_t ranks_per_node) {
    return std::to_string(process_group) + ' ' + std::to_string(ranks_per_node);
  }
  // The stamp of the last record that the process has synced. See launch/named/noted_records.hpp.
  static std::string record(Rank process) { return "record-" + std::to_string(process); }
  static constexpr std::size_t kRoomForRecord = 64;
  // The rank exits with a call open, which is a death whatever its exit code.
  static std::string dying(Rank rank) { return "dying-" + std::to_string(rank); }
  // The rank has joined, and not begun to leave. So even a death that runs none of our code shows.
  static std::string member(Rank rank) { return "member-" + std::to_string(rank); }
  // That note becomes this one if the rank leaves after it has been told `evicted` or `isolated`.
  static std::string outsider(Rank rank) { return "outsider-" + std::to_string(rank); }
  // The rank has finished leaving, and has not called join() since. It may be saving its results.
  static std::string left(Rank rank) { return "left-" + std::to_string(rank); }
  // The process's FinishCount, and that it has seen its job stop at a checkpoint. Both are numbers,
  // so that a full disk has room for them.
  static std::string finishes(Rank rank) { return "finishes-" + std::to_string(rank); }
  static std::string saw_stop(Rank rank) { return "saw-stop-" + std::to_string(rank); }
  // The id of the process that has finished, once that is exiting by itself.
  static std::string exited(Rank rank) { return "exited-" + std::to_string(rank); }
  // In a job with spares, all these notes go by the process's number. This number is its rank,
  static std::string given_rank(int process) { return "given-rank-" + std::to_string(process); }
  // and this says that a map has left it out. Its node is restarted as a spare once it has ended.
  static std::string lost_rank(int process) { return "lost-rank-" + std::to_string(process); }
  // The node has given up its ranks in a save: to their home, or to stay out.
  static std::string moved(NodeId node) { return "moved-" + std::to_string(index(node)); }
  static std::string retired(NodeId node) { return "retired-" + std::to_string(index(node)); }
  // It was told to retire. That outlasts a crash, but not `gridcast restart`.
  static std::string retiring(NodeId node) { return "retiring-" + std::to_string(index(node)); }
  // From `gridcast restart`. The launcher takes it if the node is its own, once that has ended.
  static std::string restart(NodeId node) { return "restart-" + std::to_string(index(node)); }
  // Holds the number of the latest map under which one of the rank's calls has failed.
  static std::string told_of(Rank rank) { return "told-of-" + std::to_string(rank); }
  // Holds the ranks that the last change of members among its calls has left away.
  static std::string missed_by(Rank rank) { return "missed-by-" + std::to_string(rank); }

 private:
  std::filesystem::path folder_;
  os::Descriptor stop_pipe_;
  std::optional<std::string> piped_order_;
};

}  // namespace gridcast::bootstrap
