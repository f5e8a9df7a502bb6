// An idle node's part in the world's calls whose results it would need for a replay (replay.hpp).
//
// In a call that is_heard(), each listener is a leaf of both trees, below its nearest member:
//
//   1. That member sends it the call, as an Announcement.
//   2. It plans the call as members do, and sends `called`. Its program is in plan/taps.hpp.
//   3. It is prepared once it has the result, and keeps that in HeardResults at the commit.
//
// In a batch, such a call is a fence (batch_run.hpp).
//
// Invariants, which tests/model/replay.pml checks:
//
// 1. Such a call commits only if every listener is prepared, be it by waves or by a verdict.
// 2. A call that is under way begins again from its first byte whenever the listeners change.
#pragma once

#include "engine/announcement.hpp"
#include "engine/commit.hpp"
#include "engine/heard_results.hpp"
#include "engine/recovery_report.hpp"
#include "engine/transfer.hpp"
#include "membership/messages.hpp"

namespace gridcast::engine {

// Every node has one, since all must know when the listeners change.
class Listening {
 public:
  explicit Listening(NodeContext& context);
  ~Listening();

  bool listens() const { return listens_; }
  const std::vector<NodeId>& listeners() const { return listeners_; }
  bool is_successor() const;  // Of a mover, or it will be if the recovery commits the open call.
  void on_packet(fabric::Packet&& packet);
  // Returns whether more could be done at once. Not to be called during a recovery.
  bool advance() { return hearing_ && advance_hearing(); }
  bool awaits_plan() const;

  // A recovery. The first gives the lowest number that this node would not let a verdict commit.
  std::optional<Sequence> report() const;
  // Before any rank is told of the decision. It sets NodeContext::keeps_listeners.
  void install(const membership::Decision& decision, const Map& map, const CommProgress* verdict);
  void begin_era();  // After that, if the decision has ended one.
  void evict();

 private:
  // What a call keeps from map to map.
  struct OpenCall {
    CollectiveArgs call;
    std::shared_ptr<HeardResult> result;
    std::unique_ptr<Execution> suspended;
  };
  class Hearing;

  LocalView& view();
  std::shared_ptr<RankMap> world_on(const Map& map) const;
  void begin_hearing(const fabric::Label& label);
  bool advance_hearing();
  void begin_call(AnnouncedCall announced);
  void keep_result();
  void drop_call();
  void drop_early_packets();

  NodeContext& context_;
  std::vector<NodeId> listeners_;
  bool listens_ = false;
  std::optional<Map> map_;         // Only a listener has these two.
  std::optional<LocalView> view_;  // Made by the map's first call.
  // A call that some member had begun under an earlier map, and that map.
  std::optional<std::pair<CallPosition, Map>> begun_under_;
  std::optional<OpenCall> open_;
  std::unique_ptr<Hearing> hearing_;
  std::optional<fabric::Label> last_announced_;  // Under this map.
  Sequence kept_below_ = 0;
  std::vector<fabric::Packet> early_;  // At most a window from each channel.
  Quota::Share early_bytes_{context_.early_bytes};
};

}  // namespace gridcast::engine
