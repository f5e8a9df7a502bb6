#include "launch/launcher.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <asio/signal_set.hpp>
#include <asio/steady_timer.hpp>

#include "launch/bulletin.hpp"
#include "launch/capacity.hpp"
#include "launch/directions.hpp"
#include "launch/share.hpp"

namespace gridcast::launch {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kGrace = std::chrono::seconds(2);  // Between asking to end, and SIGKILL.
constexpr std::size_t kTendTicks = 2;
constexpr std::size_t kCensusTicks = 10;
// With an isolation timeout up to this, a stranded job is left to hear `isolated` and act on it.
constexpr Duration kTolerableWait = std::chrono::minutes(1);

std::size_t checked_size(const Layout& layout) {
  check_capacity(layout.ranks.size());
  return layout.ranks.size();
}

runtime::SettingTexts write_files(const Job& job, const Layout& layout, const Scratch& scratch) {
  std::filesystem::path key = job.cluster.key_file;
  if (key.empty() && layout.machines.size() > 1) {
    throw std::invalid_argument(
        "several machines or tasks need the same --key-file; make one with: "
        "(umask 077; head -c 32 /dev/urandom > job.key)");
  }
  if (key.empty()) runtime::Key::create_file(key = scratch.folder() / "key");
  key = std::filesystem::absolute(key);
  runtime::write_addresses(scratch.folder() / "addresses", layout.addresses);
  leave_directions(scratch.folder(), layout.addresses, key);
  return {{"key-file", key},
          {"addresses", scratch.folder() / "addresses"},
          {"job-name", layout.job_name}};
}

// Made from the job's name too, so that a launcher of another job with the same key is not heard.
runtime::Key launchers_key(const runtime::SettingTexts& files) {
  return runtime::Key::read(files.at("key-file"))
      .subkey("launchers", std::as_bytes(std::span(files.at("job-name"))));
}

// Paths and addresses may differ from machine to machine, so they are left out.
std::uint64_t fingerprint(const Job& job) {
  return std::hash<std::string>()(fmt::format(
      "{} {} {} {}", job.map.shape().describe(), runtime::nodes_text(job.map.live_nodes()),
      runtime::links_text(job.map.cuts()), job.ranks_per_node));
}

}  // namespace

std::string Ending::trouble() const {
  if (!never_came.empty()) {
    return fmt::format(
        "nothing was started, because these machines never came: {}. Run the same command there, "
        "with the same hosts, key and port",
        fmt::join(never_came, ", "));
  }
  if (lost.empty()) return stranded;
  return fmt::format("these machines were lost, and did not come back: {}", fmt::join(lost, ", "));
}

class Launcher::Parts {
 public:
  Parts(Job job, Observer& observer)
      : job_(std::move(job)),
        observer_(observer),
        layout_(job_),
        scratch_(checked_size(layout_)),
        files_(write_files(job_, layout_, scratch_)),
        share_(io_, job_, layout_, scratch_, files_, observer),
        bulletin_(io_, layout_, launchers_key(files_),
                  [&observer](std::size_t machine, auto line) { observer.heard(machine, line); }),
        census_(io_, layout_.addresses, runtime::Key::read(files_.at("key-file"))),
        standing_{.job = fingerprint(job_)} {
    // By now the share has made the state folder, and checked who controls it.
    if (!job_.state.empty()) leave_directions(job_.state, layout_.addresses, files_.at("key-file"));
  }

  const Job& job() const { return job_; }
  const Layout& layout() const { return layout_; }
  const Share& share() const { return share_; }
  Bulletin& bulletin() { return bulletin_; }

  bool reports() const {
    const auto before = [&](const Standing& it, std::size_t machine) {
      return machine < layout_.self && it.beat > 0 && !bulletin_.lost(machine);
    };
    return !layout_.tasks || machines_that(before).empty();
  }

  Ending run() {
    for (const int signal : {SIGCHLD, SIGINT, SIGTERM, SIGHUP}) signals_.add(signal);
    await_signal();
    give_up_at_ = Clock::now() + job_.cluster.patience;
    tick();
    io_.run();
    signals_.clear();
    if (!refusal_.empty()) throw std::invalid_argument(refusal_);
    return ending_;
  }

  // Delays count from when the processes start, which is at one time on all machines.
  void after(Duration delay, std::function<void()> action) {
    if (phase_ == Phase::gathering) return postponed_.push_back({delay, std::move(action)});
    at(Clock::now() + delay, [this, action = std::move(action)] {
      if (phase_ == Phase::running) action();
    });
  }

  void strike(const Fault& fault) {
    if (standing_.stopped) return;
    observer_.striking(fault);
    share_.strike(fault);
    if (fault.kind == FaultKind::pause) after(fault.duration, [=, this] { share_.resume(fault); });
  }

  // Times are kept from the first, so that machines do not drift apart.
  void strike_next(const std::shared_ptr<RandomFaults>& faults, Time previous) {
    std::optional<TimedFault> next = faults->next();
    if (!next) return;
    const Time due = previous + next->after;
    after(due - Clock::now(), [this, faults, due, fault = std::move(next->fault)] {
      if (fault.kind == FaultKind::heal || !share_.finishing()) strike(fault);
      strike_next(faults, due);
    });
  }

  void stop() {
    if (std::exchange(standing_.stopped, true)) return;
    end_processes(SIGTERM);
  }

 private:
  enum class Phase : std::uint8_t { gathering, running, closing };

  void at(Time time, std::function<void()> action) {
    auto timer = std::make_shared<asio::steady_timer>(io_, time);
    timer->async_wait([timer, action = std::move(action)](asio::error_code) { action(); });
  }

  void await_signal() {
    signals_.async_wait([this](asio::error_code error, int signal) {
      if (error) return;
      await_signal();
      children_ended_ = true;
      if (signal == SIGCHLD) return;
      end_processes(ending_.signal == 0 ? signal : SIGKILL);
      ending_.signal = signal;
    });
  }

  void end_processes(int signal) {
    share_.end(signal);
    at(Clock::now() + kGrace, [this] { share_.end(SIGKILL); });
  }

  void tick() {
    // Once a tick at most: thousands of processes may end at once, and each time all are looked at.
    if (std::exchange(children_ended_, false)) share_.collect();
    if (phase_ == Phase::gathering) gather();
    if (phase_ == Phase::running) supervise();
    bulletin_.tick();
    if (phase_ == Phase::closing && (bulletin_.finished() || Clock::now() > give_up_at_)) {
      bulletin_.deliver();
      return io_.stop();
    }
    at(Clock::now() + Bulletin::kTick, [this] { tick(); });
  }

  template <class Test>
  std::vector<std::string> machines_that(Test test) const {
    std::vector<std::string> names;
    for (std::size_t machine = 0; machine < layout_.machines.size(); ++machine) {
      if (test(bulletin_.standings()[machine], machine)) {
        names.push_back(layout_.machines[machine].name);
      }
    }
    return names;
  }

  void gather() {
    bulletin_.stand(standing_);
    const auto absent = machines_that([](const Standing& it, auto) { return it.beat == 0; });
    if (ending_.signal != 0) return close();
    if (!absent.empty()) {
      if (Clock::now() < give_up_at_) return;
      ending_.never_came = absent;
      return close();
    }
    const auto others = machines_that([&](auto it, auto) { return it.job != standing_.job; });
    if (!others.empty()) {
      refusal_ = fmt::format("the grid, or the ranks on a node, differ from those given on {}",
                             fmt::join(others, ", "));
      return close();
    }

    phase_ = Phase::running;
    share_.start();
    for (auto& [delay, action] : std::exchange(postponed_, {})) after(delay, std::move(action));
  }

  void supervise() {
    const std::vector<Standing>& standings = bulletin_.standings();
    if (std::ranges::any_of(standings, &Standing::stopped)) stop();
    if (++ticks_ % kTendTicks == 0)
      share_.tend(std::ranges::any_of(standings, &Standing::finishing));
    watch_majority();
    if (share_.idle() && !standing_.idle) observer_.idle();
    bulletin_.deliver();
    standing_.idle = share_.idle();
    standing_.finishing = share_.finishing();
    // An interrupted machine is lost to the job, and the others go on.
    if (ending_.signal != 0) return standing_.idle ? close() : void();
    bulletin_.stand(standing_);

    const auto busy = [&](const Standing& it, auto at) { return !it.idle && !bulletin_.lost(at); };
    if (!machines_that(busy).empty()) return;
    ending_.lost = machines_that([](const Standing& it, auto) { return !it.idle; });
    close();
  }

  void watch_majority() {
    const std::vector<Standing>& standings = bulletin_.standings();
    standing_.any_ended = share_.any_ended();
    if (!standing_.stopped && share_.isolation_timeout() > kTolerableWait &&
        ticks_ % kCensusTicks == 0 && std::ranges::any_of(standings, &Standing::any_ended)) {
      take_census();
    }
    standing_.census = census_.report();
    for (const Standing& standing : standings) {
      if (!standing_.stranded) standing_.stranded = standing.stranded;
    }
    if (!standing_.stranded || !ending_.stranded.empty()) return;
    ending_.stranded = fmt::format(
        "the job was ended, because no majority can ever form again: only {} of the {} nodes of "
        "map "
        "{} can still vote. The rest have ended, and a restarted node has no vote",
        standing_.stranded->voters, standing_.stranded->map_size,
        static_cast<std::uint32_t>(standing_.stranded->epoch));
    stop();
  }

  void take_census() {
    std::vector<CensusReport> reports;
    for (std::size_t machine = 0; machine < layout_.machines.size(); ++machine) {
      const Standing& standing = bulletin_.standings()[machine];
      // The nodes of a machine that is out of reach may be well.
      if (!standing.idle)
        reports.push_back(bulletin_.lost(machine) ? CensusReport() : standing.census);
    }
    const std::optional<Count> stranded = census_.judge(reports);
    if (stranded && stranded->leaving == 0) standing_.stranded = stranded;
    if (stranded) census_.release_those_leaving(share_.running());
    census_.take(share_.running());
  }

  void close() {
    phase_ = Phase::closing;
    give_up_at_ = Clock::now() + kGrace;
    bulletin_.finish();
  }

  Job job_;
  Observer& observer_;
  Layout layout_;
  Scratch scratch_;
  runtime::SettingTexts files_;
  asio::io_context io_;
  asio::signal_set signals_{io_};
  Share share_;
  Bulletin bulletin_;
  Census census_;
  Standing standing_;
  Phase phase_ = Phase::gathering;
  Time give_up_at_;
  std::vector<std::pair<Duration, std::function<void()>>> postponed_;
  Ending ending_;
  std::string refusal_;
  std::size_t ticks_ = 0;
  bool children_ended_ = false;
};

Launcher::Launcher(Job job, Observer& observer)
    : parts_(std::make_unique<Parts>(std::move(job), observer)) {}
Launcher::~Launcher() = default;

std::size_t Launcher::machines() const { return parts_->layout().machines.size(); }
std::size_t Launcher::machine() const { return parts_->layout().self; }
const std::vector<NodeId>& Launcher::nodes() const { return parts_->share().nodes(); }
const std::filesystem::path& Launcher::state() const { return parts_->share().state(); }
bool Launcher::reports() const { return parts_->reports(); }
Ending Launcher::run() { return parts_->run(); }
void Launcher::strike(const Fault& fault) { parts_->strike(fault); }
void Launcher::publish(std::string line) { parts_->bulletin().publish(std::move(line)); }
void Launcher::stop() { parts_->stop(); }

const std::string& Launcher::machine_name(std::size_t machine) const {
  return parts_->layout().machines.at(machine).name;
}

const Placement& Launcher::placement() const { return parts_->layout().placement; }
const std::vector<std::size_t>& Launcher::machine_of_node() const {
  return parts_->layout().machine_of_node;
}

void Launcher::after(Duration delay, std::function<void()> action) {
  parts_->after(delay, std::move(action));
}

void Launcher::strike_at_random(const FaultMix& mix, std::size_t count) {
  after({}, [this, faults = std::make_shared<RandomFaults>(parts_->job().map, mix, count)] {
    parts_->strike_next(faults, Clock::now());
  });
}

}  // namespace gridcast::launch
