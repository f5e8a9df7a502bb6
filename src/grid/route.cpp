#include "grid/route.hpp"

#include "base/invariant.hpp"

namespace gridcast {
namespace {

constexpr std::size_t kLongestRun = 63;  // The next would spell a stop.

char run_of(Direction direction, std::size_t hops) {
  return static_cast<char>((hops - 1) << 2U | index(direction));
}

}  // namespace

Route Route::from_bytes(std::string runs) {
  Route route;
  route.runs_ = std::move(runs);
  return route;
}

Direction Route::front() const {
  GRIDCAST_ASSERT(!empty() && !is_at_stop());
  return direction_of(runs_.front());
}

std::vector<Direction> Route::directions() const {
  std::vector<Direction> all;
  for (const char run : runs_) all.insert(all.end(), hops_of(run), direction_of(run));
  return all;
}

std::vector<Route> Route::stages() const {
  std::vector<Route> all(1);
  for (const char run : runs_)
    run == kStop ? void(all.emplace_back()) : all.back().runs_.push_back(run);
  return all;
}

NodeId Route::end(const Shape& shape, NodeId start) const {
  for (const Direction hop : directions()) start = shape.neighbour(start, hop).value();
  return start;
}

Route Route::reversed() const {
  Route back;
  for (auto run = runs_.rbegin(); run != runs_.rend(); ++run) {
    back.append(opposite(direction_of(*run)), hops_of(*run));
  }
  return back;
}

void Route::append(Direction direction, std::size_t hops) {
  if (!empty() && runs_.back() != kStop && direction_of(runs_.back()) == direction) {
    hops += hops_of(runs_.back());
    runs_.pop_back();
  }
  while (hops > 0) {
    const std::size_t run = std::min(hops, kLongestRun);
    runs_.push_back(run_of(direction, run));
    hops -= run;
  }
}

void Route::append(const Route& more) {
  for (const char run : more.runs_)
    run == kStop ? append_stop() : append(direction_of(run), hops_of(run));
}

void Route::pop_front() {
  const Direction direction = front();
  const std::size_t hops = hops_of(runs_.front());
  if (hops == 1) {
    runs_.erase(0, 1);
  } else {
    runs_.front() = run_of(direction, hops - 1);
  }
}

}  // namespace gridcast
