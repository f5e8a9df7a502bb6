#include "runtime/stage.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <mutex>
#include <set>

#include "bootstrap/job_config.hpp"
#include "config/addresses.hpp"
#include "gridcast/gridcast.hpp"

namespace gridcast::runtime {
namespace {

constexpr const char* kAnyJoined = "joined";

// The notes that this process has left, with or without a launcher. A forked child has left none.
class OwnNotes {
 public:
  static OwnNotes& all() {
    static auto* const notes = new OwnNotes;  // A program may join before or after main().
    return *notes;
  }
  bool has(const std::string& note) {
    const std::lock_guard lock(mutex_);
    return notes_.contains({::getpid(), note});
  }
  void add(const std::string& note) {
    const std::lock_guard lock(mutex_);
    notes_.emplace(::getpid(), note);
  }

 private:
  std::mutex mutex_;
  std::set<std::pair<pid_t, std::string>> notes_;
};

}  // namespace

Stage::Stage(const config::Settings& settings)
    : launcher_(settings.mailbox),
      name_(bootstrap::Mailbox::stages(settings.process) +
            config::job_name_from(settings.job_name.empty() ? settings.addresses.string()
                                                            : settings.job_name)) {
  OwnNotes& own = OwnNotes::all();
  while (own.has(note("joined")) || launcher_.read(note("joined"))) ++number_;
  if (own.has(note("begun")) || launcher_.run() == config::RunId::none) return;
  if (!has_joined_before()) {  // An earlier program that was killed or evicted left these behind.
    launcher_.take(bootstrap::Mailbox::member(settings.process));
    launcher_.take(bootstrap::Mailbox::outsider(settings.process));
  }
  const auto turn_away = [&](const std::string& why) {
    launcher_.leave(bootstrap::Mailbox::turned_away(settings.process));
    throw JoinError(fmt::format(
        "an earlier program of {} {}, so this one cannot tell which of the others' programs it "
        "belongs with. Give each program its own GRIDCAST_JOB_NAME, and use --restarts to try one "
        "again",
        settings.who(), why));
  };
  if (launcher_.read(note("begun"))) {
    turn_away(fmt::format("began its join() number {} and never got in", number_ + 1));
  }
  const config::Key any_key(std::as_bytes(std::span(name_)));
  command_note_ = name_ + config::job_name_from(bootstrap::own_command_digest() +
                                                bootstrap::own_variables_digest(settings, any_key));
  if (!own.has(command_note_) && launcher_.read(command_note_)) {
    turn_away("has joined with this very command before");
  }
  if (!launcher_.leave(note("begun"))) {
    throw JoinError(fmt::format("cannot make a file in {}, where the launcher counts each join()",
                                settings.mailbox.string()));
  }
  own.add(note("begun"));
}

bool Stage::has_joined_before() { return OwnNotes::all().has(kAnyJoined); }

// If the note cannot be left, the next program is refused, which is safe.
void Stage::note_joined() const {
  launcher_.leave(note("joined"));
  if (!command_note_.empty()) launcher_.leave(command_note_);
  OwnNotes::all().add(command_note_);
  OwnNotes::all().add(note("joined"));
  OwnNotes::all().add(kAnyJoined);
}

std::string Stage::note(std::string_view ending) const {
  return fmt::format("{}-{}-{}", name_, number_, ending);
}

}  // namespace gridcast::runtime
