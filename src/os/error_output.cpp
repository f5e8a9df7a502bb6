#include "os/error_output.hpp"

#include <poll.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <string>
#include <utility>

#include "os/library_thread.hpp"

namespace gridcast::os {
namespace {

constexpr std::size_t kMostWaitingBytes = 4 << 20;

// Past stdio, whose lock the program may hold while it waits for the same reader.
void write_whole(std::string_view text) {
  while (!text.empty()) {
    const ssize_t count = ::write(STDERR_FILENO, text.data(), text.size());
    if (count > 0) {
      text.remove_prefix(count);
    } else if (count < 0 && (errno == EAGAIN || errno == EINTR)) {
      pollfd file{.fd = STDERR_FILENO, .events = POLLOUT};
      ::poll(&file, 1, -1);
    } else {
      return;  // There is nowhere else to say so.
    }
  }
}

class Queue {
 public:
  bool is_this_process() const { return process_ == ::getpid(); }

  void push(std::string_view line, Duration patience) {
    std::unique_lock lock(mutex_);
    if (dropped_ > 0 || bytes_ > kMostWaitingBytes) {
      ++dropped_;
      return;
    }
    const bool is_first = lines_.empty();
    append(std::string(line));
    news_.notify_all();
    if (is_first) news_.wait_for(lock, patience, [this] { return lines_.empty(); });
  }

  bool flush_by(Time latest) const {
    for (const std::uint64_t all = queued_; written_ < all; ::poll(nullptr, 0, 1)) {
      if (std::chrono::steady_clock::now() >= latest) return false;
    }
    return true;
  }

  [[noreturn]] void keep_writing() {
    std::unique_lock lock(mutex_);
    for (;;) {
      news_.wait(lock, [this] { return !lines_.empty(); });
      const std::string& line = lines_.front();
      lock.unlock();
      write_whole(line);
      lock.lock();
      bytes_ -= line.size();
      lines_.pop_front();
      if (lines_.empty() && dropped_ > 0) say_what_was_dropped(lock);
      ++written_;
      news_.notify_all();
    }
  }

 private:
  void append(std::string line) {
    bytes_ += lines_.emplace_back(std::move(line)).size();
    ++queued_;
  }

  void say_what_was_dropped(std::unique_lock<std::mutex>& lock) {
    const std::size_t dropped = std::exchange(dropped_, 0);
    lock.unlock();
    write_whole("gridcast: " + std::to_string(dropped) +
                " lines of the log are lost here, since standard error was not being read\n");
    lock.lock();
  }

  const pid_t process_ = ::getpid();
  std::mutex mutex_;
  std::condition_variable news_;
  std::deque<std::string> lines_;  // The first stays here while it is written.
  std::size_t bytes_ = 0;
  std::size_t dropped_ = 0;  // After all of `lines_`.
  std::atomic<std::uint64_t> queued_ = 0;
  std::atomic<std::uint64_t> written_ = 0;
};

// Never destroyed, since a node runs on during exit(). A forked child inherits it without its
// thread, and must leave it alone.
std::atomic<Queue*> latest = nullptr;

Queue* own_queue() {
  Queue* const queue = latest;
  return queue != nullptr && queue->is_this_process() ? queue : nullptr;
}

}  // namespace

void start_error_output() {
  if (own_queue() != nullptr) return;
  auto queue = std::make_unique<Queue>();
  start_library_thread("gridcast-log", [own = queue.get()] { own->keep_writing(); }).detach();
  latest = queue.release();
}

void queue_error_output(std::string_view line, Duration patience) {
  Queue* const queue = own_queue();
  queue != nullptr ? queue->push(line, patience) : write_whole(line);
}

void flush_error_output() {
  if (const Queue* const queue = own_queue()) queue->flush_by(kNever);
}

bool flush_error_output_within(Duration patience) {
  const Queue* const queue = own_queue();
  return queue == nullptr || queue->flush_by(std::chrono::steady_clock::now() + patience);
}

}  // namespace gridcast::os
