#include "sim/rank_process.hpp"

#include "checkpoint/checkpoint_store.hpp"

namespace gridcast::sim {

class RankProcess::Line final : public client::Endpoint {
 public:
  explicit Line(RankProcess& process) : process_(process) {}

  void post(engine::Command&& command) override {
    process_.home_.command(process_.slot_, std::move(command));
  }
  std::optional<engine::Notice> receive(bool wait) override {
    if (abandoned()) throw Killed();
    if (process_.notices_.empty()) {
      if (!wait) return std::nullopt;
      process_.awaits_notice_ = true;
      process_.suspend();
    }
    engine::Notice notice = std::move(process_.notices_.front());
    process_.notices_.pop_front();
    ++taken_;
    const auto* const refused = std::get_if<engine::Refused>(&notice);
    if (refused && refused->was_not_needed) process_.was_not_needed_ = true;
    return notice;
  }
  std::uint64_t count_arrived_notices() const override { return taken_ + process_.notices_.size(); }
  void set_attendant(std::function<bool()> attend) override {
    process_.attend_ = std::move(attend);
  }
  void call_attendant() override { process_.call_attendant(); }
  bool follows_input_copies() const override { return process_.slot_ == 0; }
  void zero(std::span<std::byte> bytes) override { process_.home_.zero(bytes); }
  std::shared_ptr<client::ResultView> open_result(std::uint64_t key, std::size_t size) override {
    return process_.home_.open_result(key, size, process_.slot_);
  }
  bool abandoned() const override { return process_.home_.killed(); }

 private:
  RankProcess& process_;
  std::uint64_t taken_ = 0;
};

RankProcess::RankProcess(HostNode& home, Clock& clock, engine::Slot slot, Rank rank,
                         const RankProgram& program)
    : home_(home), clock_(clock), slot_(slot), rank_(rank), fiber_([this, &program] {
        run(program);
      }) {}

void RankProcess::run(const RankProgram& program) {
  std::optional<std::string> exception;
  try {
    program(*this);
  } catch (const Killed&) {
    return;
  } catch (const NotNeeded&) {
    // A real one exits with 0.
  } catch (const std::exception& error) {
    exception = error.what();
  }
  if (!home_.killed()) home_.exited(rank_, exception);
}

void RankProcess::notify(engine::Notice notice) {
  const bool calls_attendant = is_attending_ || engine::tells_of_a_loss(notice);
  notices_.push_back(std::move(notice));
  if (std::exchange(awaits_notice_, false)) wake_at(now());
  if (calls_attendant) call_attendant();
}

void RankProcess::call_attendant() {
  if (std::exchange(is_attendant_called_, true)) return;
  clock_.at(now(), home_.node(), [weak = weak_from_this()] {
    const std::shared_ptr<RankProcess> process = weak.lock();
    if (!process || process->home_.killed()) return;
    process->is_attendant_called_ = false;
    process->is_attending_ = process->attend_ && process->attend_();
  });
}

void RankProcess::unwind() {
  if (fiber_.under_way()) fiber_.resume();
}

Communicator RankProcess::join() try {
  home_.attach();
  checkpoints.now = [this] { return now(); };
  return client::open_world(std::make_unique<Line>(*this),
                            std::make_unique<checkpoint::CheckpointStore>(
                                checkpoints, home_.image_memory(), home_.partner_choices()));
} catch (const JoinError&) {
  if (was_not_needed_) throw NotNeeded();
  throw;
}

void RankProcess::sleep(Duration duration) {
  wake_at(now() + duration);
  suspend();
}

void RankProcess::wake_at(Time time) {
  clock_.at(time, home_.node(), [weak = weak_from_this()] {
    const std::shared_ptr<RankProcess> process = weak.lock();
    if (process && !process->home_.killed()) process->fiber_.resume();
  });
}

void RankProcess::suspend() {
  if (!home_.killed()) fiber_.suspend();
  if (home_.killed()) throw Killed();
}

}  // namespace gridcast::sim
