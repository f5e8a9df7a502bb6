#include "client/notice_reader.hpp"

namespace gridcast::client {

std::optional<engine::Notice> NoticeReader::receive(Lock& lock, std::optional<Duration> timeout) {
  struct Turn {
    NoticeReader& reader;
    Lock& lock;
    ~Turn() {
      lock.lock();
      reader.receiving_ = false;
      reader.news_.notify_all();
    }
  };
  receiving_ = true;
  lock.unlock();
  const Turn turn{*this, lock};
  if (timeout > Duration{}) return endpoint_.receive_within(*timeout);
  return endpoint_.receive(!timeout);
}

// Without a word to the node if it can be helped, since that may be stopped.
void NoticeReader::hear_outcomes_so_far(Lock& lock) {
  const std::optional<std::uint64_t> count = endpoint_.count_notices();
  if (!count) return catch_up(lock);
  wait_until(lock, std::nullopt, [&] { return notices_heard_ >= *count; });
}

void NoticeReader::hear_waiting_notices(Lock& lock) {
  const std::uint64_t count = endpoint_.count_arrived_notices();
  if (notices_heard_ < count)
    wait_until(lock, std::nullopt, [&] { return notices_heard_ >= count; });
}

// The thread that reads wakes the rest.
void NoticeReader::wake_waiters() {
  if (!receiving_) return news_.notify_all();
  ++notices_heard_;  // The endpoint counts this one, which hear() will not.
  endpoint_.wake_receiver();
}

// Notices come in order, so the answer to any question follows all that the node had said before.
void NoticeReader::catch_up(Lock& lock) {
  if (standing_.ended) return;
  const std::uint64_t question = ask_for_counts();
  wait_until(lock, std::nullopt, [&] { return counts_heard_ >= question; });
}

std::uint64_t NoticeReader::ask_for_counts() {
  endpoint_.post(engine::NodeRequest::statistics);
  return ++counts_asked_;
}

void NoticeReader::hear(engine::Notice&& notice) noexcept {
  if (!std::holds_alternative<engine::RingsHaveNews>(notice)) ++notices_heard_;
  auto* const counted = std::get_if<engine::NodeCounters>(&notice);
  if (counted == nullptr) return on_notice_(std::move(notice));
  latest_counts_ = std::move(*counted);
  ++counts_heard_;
}

}  // namespace gridcast::client
