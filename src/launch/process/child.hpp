// One running process, with the process group that it leads and its output as lines.
#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <functional>
#include <map>
#include <memory>

#include "launch/launcher.hpp"
#include "os/descriptor.hpp"

namespace gridcast::launch {

struct CommandLine {
  std::string file;  // From find_program.
  std::vector<std::string> arguments;
  std::map<std::string, std::string> variables;  // These replace the launcher's own.
  int open_file = -1;            // If there is one, it is started in place of `file`.
  int input = -1;                // If there is none, it gets /dev/null.
  std::string refusal;           // If there is one, the process only prints that, and fails.
  bool terminal_output = false;  // It gets a pipe all the same if the machine has no terminal left.
  std::optional<int> core;
  bool fixed_addresses = false;
  int ignored_signal = 0;            // Until it sets a handler. Its children inherit that.
  std::string full_folder;           // Where its writes must fail, if anywhere.
  std::vector<std::string> without;  // How the names of variables begin that it must not inherit.
  std::shared_ptr<os::Descriptor> socket;  // It gets this under the same number, which is above 3.
};

// As a shell would. Throws std::invalid_argument.
std::string find_program(const std::string& name);

std::vector<int> children_of(int pid);

// Whether this process does, as under nohup. Its children then do too.
bool ignores_hangups();

class Child {
 public:
  // What ends a piece of output.
  enum class Break : std::uint8_t { newline, length, exit };
  struct Reader {
    std::function<void(OutputStream, std::string_view text, Break)> take;
    std::function<bool(OutputStream)> has_room;  // A process's last lines are taken regardless.
  };

  // Throws std::system_error.
  Child(asio::io_context& io, const CommandLine& command, const Reader& reader);
  ~Child();

  int pid() const { return pid_; }
  void signal(int number);
  bool will_not_die() const;  // It had SIGKILL long ago.
  bool is_stopped() const;    // Or any descendant.
  // Sends SIGCONT only if it is stopped. That signal takes back the SIGSTOP with which a tracer
  // attaches, as LeakSanitizer does at exit, which then hangs.
  void wake();
  // When the launcher heard of the process's end, or kNever. It hears of ends in their order, which
  // SIGCHLD does not tell.
  Time ended_at() const { return *ended_at_; }
  // If the process has ended, ends the rest of its group and reads its last lines.
  std::optional<Exit> collect(bool may_leave_it_behind = false);

 private:
  class Output;

  void watch_for_end();
  void kill_and_reap();

  int pid_ = 0;
  Time killed_at_ = kNever;
  asio::posix::stream_descriptor pidfd_;
  std::shared_ptr<Time> ended_at_ = std::make_shared<Time>(kNever);
  std::array<std::shared_ptr<Output>, 2> outputs_;
};

}  // namespace gridcast::launch
