#include "launch/files/spool.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <condition_variable>
#include <deque>
#include <exception>
#include <list>
#include <map>
#include <mutex>
#include <set>
#include <thread>
#include <utility>
#include <vector>

#include "base/time.hpp"
#include "os/write_all.hpp"

namespace gridcast::launch {
namespace {

using Lock = std::unique_lock<std::mutex>;

constexpr std::size_t kRoom = 1 << 20;
constexpr std::size_t kLongestWrite = 1 << 16;  // So that a slow reader is seen to make progress.
constexpr Duration kLongestStall = std::chrono::seconds(3);
constexpr Duration kListeningPeriod = std::chrono::milliseconds(50);

const char* standard_name(int descriptor) {
  return descriptor == STDOUT_FILENO ? "standard output" : "standard error";
}

class Spools {
 public:
  // Never destroyed, since a thread may be blocked in a write until the process ends.
  static Spools& all() {
    static auto* const spools = new Spools;
    return *spools;
  }

  void put(int descriptor, const std::string& name, std::string_view text) {
    const Lock lock(mutex_);
    append(descriptor, name, text);
  }

  bool has_room(int descriptor) {
    const Lock lock(mutex_);
    const auto found = routes_.find(descriptor);
    return found == routes_.end() || found->second.queue->bytes < kRoom;
  }

  void note_loss(const std::string& name, const std::string& why) {
    const Lock lock(mutex_);
    tell_of_loss(name, why);
  }

  void give_up_on_stalls() {
    const Lock lock(mutex_);
    gives_up_ = true;
  }

  void listen_for_stop(std::function<bool()> is_stopped) { is_stopped_ = std::move(is_stopped); }

  bool finish() {
    Lock lock(mutex_);
    const auto all_written = [this] {
      return std::ranges::all_of(queues_, [](const Queue& queue) { return queue.bytes == 0; });
    };
    while (is_stopped_ && !gives_up_ && !written_.wait_for(lock, kListeningPeriod, all_written)) {
      gives_up_ = is_stopped_();
    }
    lock.unlock();  // What it owns may print as it goes.
    is_stopped_ = nullptr;
    lock.lock();
    while (!all_written()) {
      if (written_.wait_for(lock, kLongestStall) == std::cv_status::no_timeout) continue;
      if (!gives_up_) continue;
      std::vector<std::string> names;
      for (const Queue& queue : queues_) {
        if (queue.bytes > 0) names.push_back(routes_.at(queue.pieces.front().descriptor).name);
      }
      const Queue& errors = queue_of(STDERR_FILENO, standard_name(STDERR_FILENO));
      const bool errors_are_read = errors.bytes == 0;
      for (const std::string& name : names) tell_of_loss(name, "nobody read the rest");
      if (errors_are_read)
        written_.wait_for(lock, kLongestStall, [&] { return errors.bytes == 0; });
      break;
    }
    return lost_.empty();
  }

 private:
  struct Piece {
    int descriptor = -1;
    std::string text;
  };
  struct Queue {
    std::pair<dev_t, ino_t> file;
    std::deque<Piece> pieces;  // The first may be in the writer's hands.
    std::size_t bytes = 0;
    std::condition_variable filled;
  };
  struct Route {
    Queue* queue = nullptr;
    std::string name;
  };

  Queue& queue_of(int descriptor, const std::string& name) {
    if (const auto known = routes_.find(descriptor); known != routes_.end()) {
      return *known->second.queue;
    }
    struct stat status {};
    ::fstat(descriptor, &status);
    const std::pair file(status.st_dev, status.st_ino);
    auto queue = std::ranges::find(queues_, file, &Queue::file);
    if (queue == queues_.end()) {
      queue = queues_.emplace(queues_.end());
      // It takes signals, so that a reader who has gone still ends the job, by SIGPIPE.
      std::thread([this, queue] { write_for_ever(*queue); }).detach();
      queue->file = file;
    }
    routes_[descriptor] = {&*queue, name};
    return *queue;
  }

  // Up to PIPE_BUF bytes are written in one go, so other launchers' lines do not come between.
  void append(int descriptor, const std::string& name, std::string_view text) {
    Queue& queue = queue_of(descriptor, name);
    queue.bytes += text.size();
    if (queue.pieces.size() > 1 && queue.pieces.back().descriptor == descriptor &&
        queue.pieces.back().text.size() + text.size() <= PIPE_BUF) {
      queue.pieces.back().text += text;
      return;
    }
    for (std::size_t at = 0; at < text.size(); at += kLongestWrite) {
      queue.pieces.push_back({descriptor, std::string(text.substr(at, kLongestWrite))});
    }
    queue.filled.notify_one();
  }

  // It goes on after a failure, since a disk may have room again.
  [[noreturn]] void write_for_ever(Queue& queue) {
    for (Lock lock(mutex_);;) {
      queue.filled.wait(lock, [&] { return !queue.pieces.empty(); });
      const Piece& piece = queue.pieces.front();
      lock.unlock();
      const int error = os::write_all(piece.descriptor, piece.text);
      lock.lock();
      if (error != 0) {
        tell_of_loss(routes_.at(piece.descriptor).name, std::generic_category().message(error));
      }
      queue.bytes -= piece.text.size();
      queue.pieces.pop_front();
      written_.notify_all();
    }
  }

  void tell_of_loss(const std::string& name, const std::string& why) {
    if (!lost_.insert(name).second) return;
    append(STDERR_FILENO, standard_name(STDERR_FILENO),
           fmt::format("gridcast: cannot write {}: {}\n", name, why));
  }

  std::mutex mutex_;
  std::condition_variable written_;
  std::list<Queue> queues_;
  std::map<int, Route> routes_;  // By descriptor.
  std::set<std::string> lost_;
  bool gives_up_ = false;
  std::function<bool()> is_stopped_;  // Only the main thread uses it.
};

template <int descriptor>
void replace_by_spool(std::FILE*& stream) {
  const auto write = [](void* /*cookie*/, const char* text, std::size_t size) {
    spool(descriptor, standard_name(descriptor), {text, size});
    return static_cast<ssize_t>(size);
  };
  spool(descriptor, standard_name(descriptor), {});  // If there is no thread to be had, fail now.
  stream = ::fopencookie(nullptr, "w", {.write = write});
  if (stream == nullptr) throw std::bad_alloc();
  std::setvbuf(stream, nullptr, _IONBF, 0);
}

// A stream remembers that a write has failed, though perhaps not why.
void flush_standard_output() {
  const std::string name = standard_name(STDOUT_FILENO);
  if (std::fflush(stdout) != 0) note_lost_output(name, errno);
  if (std::ferror(stdout) != 0) Spools::all().note_loss(name, "a write has failed");
}

}  // namespace

void spool_standard_streams() {
  if (static bool spooled = false; std::exchange(spooled, true)) return;
  flush_standard_output();
  // The C++ library's last words would stay in the queue.
  static std::FILE* const direct = stderr;
  static const std::terminate_handler usual = std::set_terminate([] {
    stderr = direct;
    usual();
  });
  replace_by_spool<STDOUT_FILENO>(stdout);
  replace_by_spool<STDERR_FILENO>(stderr);
}

void spool(int descriptor, const std::string& name, std::string_view text) {
  Spools::all().put(descriptor, name, text);
}

bool spool_has_room(int descriptor) { return Spools::all().has_room(descriptor); }

void note_lost_output(const std::string& name, int error) {
  Spools::all().note_loss(name, std::generic_category().message(error));
}

void give_up_on_stalled_readers() { Spools::all().give_up_on_stalls(); }

void listen_for_stop_while_finishing(std::function<bool()> is_stopped) {
  Spools::all().listen_for_stop(std::move(is_stopped));
}

bool finish_output() {
  flush_standard_output();
  if (!Spools::all().finish()) return false;
  for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO}) {
    if (const int error = os::late_write_error(descriptor)) {
      note_lost_output(standard_name(descriptor), error);
    }
  }
  return Spools::all().finish();
}

}  // namespace gridcast::launch
