#include "transport/shared_window.hpp"

#include <algorithm>
#include <array>
#include <atomic>
#include <span>

#include "os/nameless_file.hpp"

namespace gridcast::transport {

using namespace std::chrono_literals;

// Only its own link writes an entry. A reader may see it half changed, and miscount by a write.
struct alignas(64) WindowTable::Entry {
  std::atomic<std::uint64_t> link;  // 0 if the entry is free. Those in use come first.
  std::atomic<std::uint64_t> path;  // 0 while the link has no connection.
  std::atomic<std::size_t> in_flight;
  std::atomic<Time> last_progress;
};

struct WindowTable::Layout {
  std::array<Entry, 4096> entries;
};

namespace {

// A link with only short writes in flight is not measured, so its figure may be long out of date.
// If those counted, idle links could fill a small window for good.
std::size_t room_taken_by(std::size_t in_flight) {
  return in_flight < WindowShare::kShortWrite ? 0 : in_flight;
}

}  // namespace

os::Descriptor WindowTable::make_file() {
  return os::make_nameless_file("gridcast-windows", sizeof(Layout));
}

// Not getpid(), which may count in another namespace than /proc does.
std::filesystem::path WindowTable::path_of(const os::Descriptor& file) {
  std::error_code ignored;
  return "/proc" / std::filesystem::read_symlink("/proc/self", ignored) / "fd" /
         std::to_string(file.get());
}

WindowTable::WindowTable(const std::filesystem::path& file)
    : layout_(os::map_whole<Layout>(os::open_nameless_file(file))) {}

std::unique_ptr<WindowShare> WindowShare::join(WindowTable& table, std::uint64_t link,
                                               std::uint64_t path, std::size_t window) {
  for (WindowTable::Entry& entry : table.layout_->entries) {
    std::uint64_t owner = 0;
    if (!entry.link.compare_exchange_strong(owner, link) && owner != link) continue;
    entry.in_flight = 0;
    entry.path = path;
    return std::make_unique<WindowShare>(*table.layout_, entry, window);
  }
  return nullptr;
}

WindowShare::WindowShare(WindowTable::Layout& table, WindowTable::Entry& own, std::size_t window)
    : table_(table), own_(own), window_(window) {}

WindowShare::~WindowShare() { own_.path = 0; }

bool WindowShare::is_shared() const {
  for (const WindowTable::Entry& other : table_.entries) {
    if (other.link == 0) break;
    if (&other != &own_ && other.path == own_.path) return true;
  }
  return false;
}

std::size_t WindowShare::allowance(std::size_t wanted, Time now) {
  if (wanted < kShortWrite) return wanted;
  const std::size_t own = room_taken_by(in_flight_);
  if (own == 0) last_progress_ = now;
  // Before the others are read, so that of two who ask at once, one sees the other.
  publish(wanted);

  std::size_t links = 1;
  std::size_t busy_links = 1;
  std::size_t taken = own;
  const std::uint64_t path = own_.path;
  for (const WindowTable::Entry& other : table_.entries) {
    if (other.link == 0) break;
    if (&other == &own_ || other.path != path) continue;
    ++links;
    const std::size_t its = other.in_flight;
    if (its == 0 || other.last_progress.load() + kStalled < delivered_up_to_) continue;
    ++busy_links;
    taken += its;
  }
  has_company_ = links > 1;
  if (!has_company_) return wanted;
  const auto left_of = [](std::size_t all, std::size_t used) { return all - std::min(used, all); };
  const std::size_t least = std::min(wanted, std::max(window_ / (4 * links), kShortWrite));
  std::size_t allowed =
      std::min({wanted, left_of(window_ / busy_links, own), left_of(window_, taken)});
  if (allowed < least) allowed = own == 0 ? least : 0;
  publish(allowed);
  return allowed;
}

void WindowShare::wrote(std::size_t bytes, Time now) {
  if (bytes == 0) return;
  if (in_flight_ < kShortWrite) last_progress_ = now;
  written_ += bytes;
  in_flight_ += bytes;
  last_write_ = now;
  if (!mark_ && is_active()) mark_ = {written_, now};
  publish();
}

void WindowShare::measured(std::size_t in_flight, Time now) {
  if (in_flight < in_flight_) last_progress_ = now;
  in_flight_ = in_flight;
  if (mark_ && mark_->end + in_flight <= written_)
    delivered_up_to_ = std::exchange(mark_, {})->time;
  publish();
}

// No event tells of an acknowledgement, so it is looked for when it is due, and then ever more
// seldom. TCP's estimate of a round trip stays too high for a while after a stall.
Time WindowShare::next_look(Duration round_trip, Time now) const {
  const Time sent = mark_ ? mark_->time : last_write_;
  return now +
         std::clamp<Duration>(std::max(sent + round_trip - now, (now - sent) / 4), 700us, 12ms);
}

void WindowShare::publish(std::size_t about_to_write) {
  own_.last_progress = last_progress_;
  own_.in_flight = room_taken_by(in_flight_ + about_to_write);
}

}  // namespace gridcast::transport
