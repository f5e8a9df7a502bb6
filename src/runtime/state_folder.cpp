#include "runtime/state_folder.hpp"

#include <fmt/format.h>

#include <condition_variable>
#include <utility>

#include "config/log.hpp"
#include "observe/own_files.hpp"
#include "os/library_thread.hpp"

namespace gridcast::runtime {

namespace fs = std::filesystem;

// The writing thread outlives the StateFolder if the disk hangs.
struct StateFolder::Shared {
  explicit Shared(const config::Settings& settings)
      : folder(fs::absolute(settings.state) / fmt::format("node-{}", index(settings.node()))),
        log(config::Log::of_node(settings)) {}

  void keep_writing() {
    std::unique_lock lock(mutex);
    while (!closing || writing) {
      news.wait(lock, [this] { return writing || closing; });
      write_all(lock);
    }
  }

  void write_all(std::unique_lock<std::mutex>& lock) {
    while (!waiting.empty()) {
      const auto next = waiting.extract(waiting.begin());
      lock.unlock();
      try {
        observe::make_node_folder(folder);
        next.mapped()(folder);
      } catch (const std::runtime_error& error) {
        if (!std::exchange(has_complained, true)) {
          log.warning(fmt::format("{} is lost: {}", next.key(), error.what()));
        }
      }
      lock.lock();
    }
    writing = false;
    idle.notify_all();
  }

  const fs::path folder;
  const config::Log log;
  bool has_complained = false;

  std::mutex mutex;
  std::condition_variable news;
  std::condition_variable idle;
  std::map<std::string, Writer> waiting;
  bool writing = false;
  bool closing = false;
};

StateFolder::StateFolder(const config::Settings& settings)
    : shared_(settings.state.empty() ? nullptr : std::make_shared<Shared>(settings)) {
  if (!shared_) return;
  // By the time of a fault, the program may have used up its threads.
  os::start_library_thread("gridcast-disk", [shared = shared_] {
    shared->keep_writing();
  }).detach();
}

StateFolder::~StateFolder() {
  if (!shared_) return;
  wait(std::chrono::seconds(2));
  const std::lock_guard lock(shared_->mutex);
  shared_->closing = true;
  shared_->news.notify_one();
}

void StateFolder::write(const std::string& subject, Writer writer) {
  if (!shared_) return;
  const std::lock_guard lock(shared_->mutex);
  shared_->waiting[subject] = std::move(writer);
  shared_->writing = true;
  shared_->news.notify_one();
}

void StateFolder::write_text(const std::string& name, std::string text) {
  write(name, [name, text = std::move(text)](const fs::path& folder) {
    observe::replace_file(folder / name, folder / (name + ".draft"), text);
  });
}

void StateFolder::wait(Duration timeout) {
  if (!shared_) return;
  std::unique_lock lock(shared_->mutex);
  shared_->idle.wait_for(lock, timeout, [this] { return !shared_->writing; });
}

}  // namespace gridcast::runtime
