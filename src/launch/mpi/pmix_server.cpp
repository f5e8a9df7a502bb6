// PMIx, which Open MPI speaks. libpmix runs in a process of its own (pmix/main.cpp), for one
// attempt. So the `gridcast` command needs no such library, and has none of its threads and
// handlers.
#include <fmt/format.h>

#include <csignal>

#include "base/printable.hpp"
#include "bootstrap/mailbox.hpp"
#include "launch/mpi/line_socket.hpp"
#include "launch/mpi/pmix_lines.hpp"
#include "launch/mpi/start_server.hpp"
#include "launch/mpi/variables.hpp"

namespace gridcast::launch {
namespace {

constexpr std::chrono::seconds kLongestStart(60);

class PmixServer : public StartServer {
 public:
  explicit PmixServer(const StartTerms& terms) : socket_(std::make_shared<LineSocket>(terms.io)) {
    start(terms.io);
    socket_->send(base::to_printable(PmixJob{terms.folder, terms.job, terms.size, terms.ranks}));
    const auto variables = base::from_printable<PmixVariables>(socket_->read_now(kLongestStart));
    if (!variables) {
      process_->signal(SIGKILL);
      process_->collect();  // For its last words.
      throw std::runtime_error(pmix_program() + " did not start");
    }
    variables_ = *variables;
    const auto enter = [this, &fences = terms.fences,
                        ranks = terms.ranks.size()](const auto& line) {
      fences.enter(ranks, base::from_printable<std::string>(line).value(), [this](const auto& all) {
        socket_->send(base::to_printable(fmt::to_string(fmt::join(all, ""))));
      });
    };
    socket_->follow(enter, [folder = terms.folder] {
      bootstrap::Mailbox(folder).order_stop(bootstrap::StopOrder::mishap("a PMIx server has died"));
    });
  }

  void introduce(Rank rank, CommandLine& command) override {
    for (const auto& [name, value] : variables_.at(rank)) command.variables[name] = value;
  }

 private:
  void start(asio::io_context& io) {
    const os::Descriptor theirs = socket_->open();
    CommandLine command{.file = pmix_program(), .arguments = {pmix_program()}};
    command.input = theirs.get();
    command.without = variables_of_other_starters();
    command.without.emplace_back(
        "LD_PRELOAD");  // That is for ranks, and may bring another libpmix.
    // Shared memory would outlive a server that is killed, and its layout differs by version.
    command.variables = {{"PMIX_MCA_gds", "hash"}};
    const auto print = [](OutputStream /*stream*/, std::string_view text, Child::Break /*end*/) {
      fmt::print(stderr, "gridcast: PMIx: {}\n", text);
    };
    process_.emplace(io, command, Child::Reader{print, [](OutputStream) { return true; }});
  }

  std::shared_ptr<LineSocket> socket_;
  std::optional<Child> process_;
  PmixVariables variables_;
};

}  // namespace

std::unique_ptr<StartServer> serve_pmix(const StartTerms& terms) {
  return std::make_unique<PmixServer>(terms);
}

}  // namespace gridcast::launch
