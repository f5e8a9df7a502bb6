#include "sim/parallel_wakes.hpp"

#include <algorithm>
#include <utility>

namespace gridcast::sim {
namespace {

// A node that wakes so often in no time is spinning, which one thread will report.
constexpr std::size_t kMostWakesInAWindow = 100'000;

template <class Condition>
void spin_until(const Condition& holds) {
  constexpr int kSpinsBeforeYield = 4096;
  for (int spins = 0; !holds(); ++spins) {
    if (spins >= kSpinsBeforeYield) std::this_thread::yield();
  }
}

}  // namespace

struct alignas(base::kCacheLine) ParallelWakes::Worker {
  WakeThread thread;
  std::vector<NodeId> nodes;
  std::vector<WakeTurn> due;  // The earliest last.
  NodeId likely_next{};       // The first of its nodes after the window.
  Time latest_turn;
  std::exception_ptr failure;

  // Its word at the end of a window. The next may be written while another still reads this one.
  alignas(base::kCacheLine) std::atomic<std::uint64_t> windows = 0;
  std::array<Time, 2> soonest{};
  std::array<bool, 2> stops{};
};

ParallelWakes::ParallelWakes(std::size_t threads, const Shape& shape, Duration latency,
                             Clock& clock, std::span<const base::WorkingSet> working_sets,
                             Wake wake)
    : latency_(latency),
      clock_(clock),
      working_sets_(working_sets),
      wake_(std::move(wake)),
      seats_(shape.size()),
      alarms_(shape.size()),
      workers_(threads) {
  for (std::size_t at = 0; at < seats_.size(); ++at) {
    const NodeId node = node_id(at);
    for (const Direction link : kDirections)
      seats_[at].neighbours[index(link)] = shape.neighbour(node, link).value_or(node);
    // A wave that crosses the grid is in many rows at once, and those take turns among the threads.
    workers_[shape.row(node) % threads].nodes.push_back(node);
  }
  for (Worker& worker : workers_) worker.thread.alarms = alarms_.data();
  for (Worker& worker : std::span(workers_).subspan(1))
    threads_.emplace_back([this, &worker] { serve(worker); });
}

ParallelWakes::~ParallelWakes() {
  is_closing_ = true;
  ++stints_;
  stints_.notify_all();
}

void ParallelWakes::serve(Worker& worker) {
  for (int stint = 0;; ++stint) {
    stints_.wait(stint);
    if (is_closing_) return;
    run_windows(worker);
  }
}

void ParallelWakes::run_until(Time end) {
  begin_ = clock_.next();
  end_ = end;
  is_stopped_ = false;
  clock_.lend_alarms(alarms_);
  ++stints_;
  stints_.notify_all();
  run_windows(workers_.front());
  Time latest;
  for (const Worker& worker : workers_) {
    if (worker.failure) std::rethrow_exception(worker.failure);
    latest = std::max(latest, worker.latest_turn);
  }
  clock_.take_alarms_back(alarms_, latest);
}

void ParallelWakes::run_windows(Worker& worker) {
  WakeThread::present = &worker.thread;
  const Time end = end_;
  for (Time begin = begin_; begin < end; begin = meet(worker)) {
    worker.thread.window_end = std::min(begin + latency_, end);
    find_due(worker);
    try {
      wake_due(worker);
    } catch (...) {
      worker.failure = std::current_exception();
      is_stopped_ = true;
    }
  }
  WakeThread::present = nullptr;
}

void ParallelWakes::find_due(Worker& worker) {
  const Time end = worker.thread.window_end;
  Time soonest = kNever;
  worker.due.clear();
  for (const NodeId node : worker.nodes) {
    const Time alarm = alarms_[index(node)].load(std::memory_order_relaxed);
    if (alarm < end) {
      worker.due.push_back({alarm, node});
      working_sets_[index(node)].prefetch_list();
    } else if (alarm < soonest) {
      soonest = alarm;
      worker.likely_next = node;
    }
  }
  worker.thread.soonest = soonest;
  std::ranges::sort(worker.due, std::greater());
}

void ParallelWakes::wake_due(Worker& worker) {
  WakeThread& thread = worker.thread;
  std::vector<WakeTurn>& due = worker.due;
  for (std::size_t wakes = 0; !due.empty(); ++wakes) {
    if (wakes == kMostWakesInAWindow) is_stopped_ = true;
    if (wakes == 0) working_sets_[index(due.back().node)].prefetch();
    if (!await_neighbours(due.back())) return;
    thread.turn = due.back();
    due.pop_back();
    thread.next_set.expect(
        working_sets_[index(due.empty() ? worker.likely_next : due.back().node)]);
    take_turn(worker);
  }
}

// Returns false if the threads have stopped.
bool ParallelWakes::await_neighbours(WakeTurn turn) const {
  for (const NodeId neighbour : seats_[index(turn.node)].neighbours) {
    spin_until([&] {
      return WakeTurn{alarms_[index(neighbour)], neighbour} >= turn || is_stopped_;
    });
  }
  return !is_stopped_;
}

void ParallelWakes::take_turn(Worker& worker) {
  WakeThread& thread = worker.thread;
  const auto [time, node] = thread.turn;
  Seat& seat = seats_[index(node)];
  seat.woken_at = worker.latest_turn = time;
  thread.own_alarm = kNever;
  if (clock_.held_until(node) > time) {
    thread.own_alarm = clock_.held_until(node);
  } else {
    wake_(node);
  }
  const Time next = thread.own_alarm;
  if (!thread.put_off.empty()) {
    seat.put_off = std::exchange(thread.put_off, {});
    seat.put_off.emplace_back(
        [this, turn = thread.turn, next] { clock_.set_alarm(turn.node, next); });
    is_stopped_ = true;
    return;
  }
  alarms_[index(node)].store(next, std::memory_order_release);
  if (next < thread.window_end) {
    const WakeTurn again{next, node};
    worker.due.insert(std::ranges::lower_bound(worker.due, again, std::greater()), again);
  } else {
    thread.soonest = std::min(thread.soonest, next);
  }
}

// Returns when the next window begins, alike on all threads. An alarm that one thread has set may
// have been replaced since, which only makes that window end sooner.
Time ParallelWakes::meet(Worker& worker) {
  const std::uint64_t window = worker.windows.load(std::memory_order_relaxed);
  const std::size_t side = window % 2;
  worker.soonest[side] = worker.thread.soonest;
  worker.stops[side] = is_stopped_;
  worker.windows.store(window + 1, std::memory_order_release);
  Time soonest = kNever;
  bool stops = false;
  for (const Worker& other : workers_) {
    spin_until([&] { return other.windows.load(std::memory_order_acquire) > window; });
    soonest = std::min(soonest, other.soonest[side]);
    stops = stops || other.stops[side];
  }
  return stops ? kNever : soonest;
}

bool ParallelWakes::catch_up(NodeId node) {
  if (!clock_.is_catching_up()) return false;
  Seat& seat = seats_[index(node)];
  if (!seat.put_off.empty()) {
    for (const std::function<void()>& action : std::exchange(seat.put_off, {})) action();
    return true;
  }
  const auto is_ahead = [this](NodeId other) {
    return WakeTurn{seats_[index(other)].woken_at, other} > clock_.turn();
  };
  if (is_ahead(node) || std::ranges::any_of(seat.neighbours, is_ahead)) clock_.spoil();
  return false;
}

}  // namespace gridcast::sim
