// Real processes of rank_program.cpp, started one by one with no launcher.
#pragma once

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <set>
#include <sstream>
#include <thread>

#include "bootstrap/admin.hpp"
#include "config/settings.hpp"
#include "os/descriptor.hpp"
#include "temporary_folder.hpp"

namespace gridcast::runtime {

class StartedRank {
 public:
  StartedRank(const std::map<std::string, std::string>& variables, const std::string& argument) {
    std::array<int, 2> ends{};
    socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data());
    socket_ = os::Descriptor(ends[0]);
    const os::Descriptor theirs(ends[1]);
    pid_ = fork();
    if (pid_ != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    dup2(theirs.get(), STDIN_FILENO);
    dup2(theirs.get(), STDOUT_FILENO);
    for (const auto& [name, value] : variables) setenv(name.c_str(), value.c_str(), 1);
    execl(RANK_PROGRAM, RANK_PROGRAM, argument.empty() ? nullptr : argument.c_str(), nullptr);
    _exit(127);
  }
  ~StartedRank() {
    signal(SIGKILL);
    wait();
  }

  void tell(const std::string& line) {
    send(socket_.get(), (line + '\n').data(), line.size() + 1, MSG_NOSIGNAL);
  }
  std::string hear() {
    std::string line;
    for (char letter = 0; read(socket_.get(), &letter, 1) == 1 && letter != '\n';) line += letter;
    return line;
  }
  bool says_anything_within(std::chrono::milliseconds time) const {
    pollfd output{.fd = socket_.get(), .events = POLLIN};
    return poll(&output, 1, static_cast<int>(time.count())) > 0;
  }
  pid_t pid() const { return pid_; }
  void dismiss() { shutdown(socket_.get(), SHUT_WR); }
  void signal(int number) const {
    if (!status_) kill(pid_, number);
  }
  // As a shell gives it: 128 and the signal's number, for a process that was killed.
  int wait() {
    if (!status_) waitpid(pid_, &status_.emplace(), 0);
    return WIFEXITED(*status_) ? WEXITSTATUS(*status_) : 128 + WTERMSIG(*status_);
  }
  // Of the abstract unix sockets that it holds, as any user of the machine can read them.
  std::set<std::string> socket_names() const {
    std::set<std::string> held;
    std::error_code closed;
    for (const auto& file :
         std::filesystem::directory_iterator("/proc/" + std::to_string(pid_) + "/fd")) {
      held.insert(read_symlink(file.path(), closed));
    }
    std::set<std::string> names;
    std::ifstream sockets("/proc/net/unix");
    for (std::string line; std::getline(sockets, line);) {
      std::array<std::string, 8> columns;
      std::istringstream in(line);
      for (std::string& column : columns) in >> column;
      if (columns[7].starts_with('@') && held.contains("socket:[" + columns[6] + "]")) {
        names.insert('\0' + columns[7].substr(1));
      }
    }
    return names;
  }
  std::string memory_map() const {
    std::ifstream maps("/proc/" + std::to_string(pid_) + "/maps");
    return {std::istreambuf_iterator<char>(maps), {}};
  }

 private:
  os::Descriptor socket_;
  pid_t pid_ = 0;
  std::optional<int> status_;
};

class HandStartedJob {
 public:
  explicit HandStartedJob(const std::string& grid, config::SettingTexts texts = {})
      : settings(config::read_settings({{"grid", grid}})),
        addresses(config::loopback_addresses(settings.shape.size())),
        texts_(std::move(texts)) {
    texts_["grid"] = grid;
    settings = config::read_settings(texts_);
    config::Key::create_file(texts_["key-file"] = folder.path() / "key");
    config::write_addresses(texts_["addresses"] = folder.path() / "addresses", addresses);
  }

  // Once start_the_rest() has founded a run, the rank returns to it.
  StartedRank& start(Rank rank, config::SettingTexts own = {}, const std::string& exchange = "") {
    own.emplace("rejoin", run_);
    own.insert(texts_.begin(), texts_.end());
    own["rank"] = std::to_string(rank);
    auto variables = config::as_variables(own);
    variables["EXCHANGE_RANKS"] = std::to_string(settings.ranks().processes());
    ranks.erase(rank);
    return ranks.try_emplace(rank, variables, exchange).first->second;
  }
  std::vector<std::string> start_the_rest() {
    for (Rank rank = 0; rank < static_cast<Rank>(settings.ranks().processes()); ++rank) {
      if (!ranks.contains(rank)) start(rank);
    }
    std::vector<std::string> lines = hear_all();
    if (lines.front() == "joined") run_ = ask(0).job["rejoin"];
    return lines;
  }

  std::vector<std::string> hear_all() {
    std::vector<std::string> lines;
    lines.reserve(ranks.size());
    for (auto& [rank, process] : ranks) lines.push_back(process.hear());
    return lines;
  }
  std::vector<std::string> all_do(const std::string& line) {
    for (auto& [rank, process] : ranks) process.tell(line);
    return hear_all();
  }
  std::vector<int> finish() {
    for (auto& [rank, process] : ranks) process.dismiss();
    std::vector<int> codes;
    codes.reserve(ranks.size());
    for (auto& [rank, process] : ranks) codes.push_back(process.wait());
    return codes;
  }

  config::Key key() const { return config::Key::read(texts_.at("key-file")); }
  bootstrap::AdminReply ask(std::size_t node,
                            const bootstrap::AdminRequest& request = bootstrap::AskStatus()) const {
    const std::array questions = {bootstrap::AdminQuestion{node_id(node), request}};
    return bootstrap::ask_nodes(addresses, key(), questions, std::chrono::seconds(30)).front();
  }
  template <class Condition>
  void await(std::size_t node, Condition holds) const {
    while (!holds(ask(node))) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }

  TemporaryFolder folder;
  config::Settings settings;
  std::vector<config::NodeAddress> addresses;
  std::map<Rank, StartedRank> ranks;

 private:
  config::SettingTexts texts_;
  std::string run_;
};

}  // namespace gridcast::runtime
