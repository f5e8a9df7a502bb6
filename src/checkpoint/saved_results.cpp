#include "checkpoint/saved_results.hpp"

#include <algorithm>
#include <ranges>

namespace gridcast::checkpoint {

void SavedResults::track(const std::shared_ptr<client::ResultView>& view) {
  std::erase_if(by_key_, [](const auto& entry) { return entry.second.view.expired(); });
  by_key_[view->key].view = view;
  has_any_ = true;
}

void SavedResults::note_opened(const std::shared_ptr<client::ResultView>& view) {
  track(view);
  by_key_[view->key].kept.reset();
}

ResultViews SavedResults::to_save(client::Session& session) {
  ResultViews views;
  if (!has_any_.load(std::memory_order_relaxed)) return views;
  session.under_lock([&] {
    for (auto& [key, entry] : by_key_) {
      if (entry.kept.use_count() > 1) entry.kept.reset();
      if (auto view = entry.view.lock()) views.push_back(std::move(view));
    }
  });
  for (const auto& view : views) session.require_written(*view);
  return views;
}

ResultViews SavedResults::to_save_as_in(std::span<const std::byte> last, ImageMemory& memory,
                                        client::Session& session) {
  if (!has_any_.load(std::memory_order_relaxed)) return {};
  const ResultViews open = to_save(session);
  ResultViews views = open_those_in(last, memory, session);
  for (const auto& view : open) {
    if (!view->is_hidden() && std::ranges::count(views, view) == 0) views.push_back(view);
  }
  return views;
}

ResultViews SavedResults::open_those_in(std::span<const std::byte> image, ImageMemory& memory,
                                        client::Session& session) {
  ResultViews views;
  for (const ResultInImage& saved : results_in(image, memory)) {
    views.push_back(session.open_result(saved.key, saved.size));
    session.under_lock([&] { track(views.back()); });
  }
  return views;
}

std::span<const std::byte> SavedResults::restore(const ResultViews& views,
                                                 std::span<const std::byte> image,
                                                 ImageMemory& memory) {
  for (auto& [key, entry] : by_key_) {
    entry.kept.reset();
    if (const auto view = entry.view.lock()) view->settle(/*success=*/false);
  }
  for (const auto& view : views | std::views::reverse) {
    const std::span<const std::byte> saved = image.last(view->bytes().size());
    view->restore([&memory, &saved](std::byte* to) { memory.copy(saved, to); });
    by_key_.at(view->key).kept = view;
    image = image.first(image.size() - saved.size());
  }
  return image;
}

}  // namespace gridcast::checkpoint
