#include "client/result_area.hpp"

#include <fcntl.h>

#include <algorithm>
#include <vector>

#include "os/blocked_signals.hpp"

namespace gridcast::client {
namespace {

using Access = os::Mapping::Access;

constexpr std::size_t kDirectoryBytes = 128 << 10;  // 4,096 entries.

std::uint64_t round_up(std::uint64_t value, std::uint64_t unit) {
  return (value + unit - 1) / unit * unit;
}

}  // namespace

// Against this process's threads, and the node's other processes. It ends with its holder's death.
class ResultArea::Locked {
 public:
  explicit Locked(ResultArea& area) : area_(area), of_threads_(area.mutex_) { set(F_WRLCK); }
  Locked(const Locked&) = delete;
  ~Locked() { set(F_UNLCK); }

 private:
  void set(short type) const {
    const struct flock whole = {.l_type = type, .l_whence = SEEK_SET};
    while (::fcntl(area_.file_->get(), F_SETLKW, &whole) != 0 && errno == EINTR) continue;
  }

  ResultArea& area_;
  os::BlockedSignals blocked_;
  std::lock_guard<std::mutex> of_threads_;
};

class ResultArea::View final : public ResultView {
 public:
  View(std::shared_ptr<ResultArea> area, std::uint64_t its_key, std::size_t size)
      : ResultView(its_key),
        area_(std::move(area)),
        view_(size),
        entry_(area_->take(its_key, size)) {}
  ~View() override {
    if (!view_.is_inherited()) area_->give_back(entry_);
  }

  std::span<std::byte> bytes() const override { return view_.bytes(); }
  std::span<std::byte> node_output() const override {
    return nodes_ ? nodes_->bytes() : std::span<std::byte>();
  }

  void map_for_node() {
    nodes_.emplace(view_.bytes().size()).map_file(*area_->file_, entry_.offset, Access::write);
    nodes_->populate();
  }
  void show(bool is_shown_already) override {
    if (!is_shown_already) view_.map_file(*area_->file_, entry_.offset, Access::read);
  }
  void hide() override { view_.map_zeros(Access::read); }
  void cover_with(const Writer& write) override {
    view_.map_zeros(Access::write);
    write(view_.bytes().data());
    view_.make_read_only();
  }
  bool copies_around(std::span<const Gap> gaps) override {
    os::Mapping shared(bytes().size());
    shared.map_file(*area_->file_, entry_.offset, Access::read);
    const auto own = [this](Gap gap) { return bytes().subspan(gap.offset, gap.size); };
    const auto is_same = [&](Gap gap) {
      return std::ranges::equal(own(gap), shared.bytes().subspan(gap.offset, gap.size));
    };
    if (std::ranges::all_of(gaps, is_same)) return false;
    std::vector<std::vector<std::byte>> kept;
    for (const Gap gap : gaps) kept.emplace_back(own(gap).begin(), own(gap).end());
    restore([&](std::byte* start) {
      std::ranges::copy(shared.bytes(), start);
      for (std::size_t at = 0; at < gaps.size(); ++at)
        std::ranges::copy(kept[at], start + gaps[at].offset);
    });
    return true;
  }

 private:
  std::shared_ptr<ResultArea> area_;
  os::Mapping view_;
  Entry& entry_;
  std::optional<os::Mapping> nodes_;
};

ResultArea::ResultArea(std::shared_ptr<const os::Descriptor> file, std::uint64_t start,
                       std::uint64_t size)
    : file_(std::move(file)), start_(start), end_(start + size), directory_(kDirectoryBytes) {
  directory_.map_file(*file_, start_, Access::write);
}

std::shared_ptr<ResultView> ResultArea::open(std::uint64_t key, std::size_t size,
                                             bool is_first_slot) {
  auto view = std::make_shared<View>(shared_from_this(), key, size);
  view->hide();
  if (is_first_slot) view->map_for_node();
  return view;
}

std::span<ResultArea::Entry> ResultArea::entries() const {
  return {reinterpret_cast<Entry*>(directory_.bytes().data()), kDirectoryBytes / sizeof(Entry)};
}

ResultArea::Entry& ResultArea::take(std::uint64_t key, std::size_t size) {
  size = round_up(size, ::getpagesize());
  const Locked locked(*this);
  auto found = std::ranges::find_if(entries(), [&](const Entry& entry) {
    return entry.views > 0 && entry.key == key && entry.size == size;
  });
  if (found == entries().end()) {
    found = std::ranges::find(entries(), 0U, &Entry::views);
    if (found == entries().end()) throw std::bad_alloc();
    *found = {key, find_room(size), size};
  }
  ++found->views;
  return *found;
}

std::uint64_t ResultArea::find_room(std::size_t size) const {
  std::vector<Entry> taken{{.offset = end_}};
  std::ranges::copy_if(entries(), std::back_inserter(taken), &Entry::views);
  std::ranges::sort(taken, {}, &Entry::offset);
  std::uint64_t free = start_ + kDirectoryBytes;
  for (const Entry& next : taken) {
    free = round_up(free, os::best_alignment(size));
    if (free + size <= next.offset) return free;
    free = next.offset + next.size;
  }
  throw std::bad_alloc();
}

void ResultArea::give_back(Entry& entry) {
  const Locked locked(*this);
  if (--entry.views == 0) os::punch_hole(*file_, entry.offset, entry.size);
}

}  // namespace gridcast::client
