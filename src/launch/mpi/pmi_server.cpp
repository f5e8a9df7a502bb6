// Version 1.1 of PMI's wire protocol, which MPICH speaks (Flux's RFC 13 describes it). A request
// and its answer are each a line of words like KEY=VALUE. No library serves it.
#include <fmt/format.h>

#include "base/printable.hpp"
#include "config/quantities.hpp"
#include "launch/mpi/line_socket.hpp"
#include "launch/mpi/rank_notes.hpp"
#include "launch/mpi/start_server.hpp"

namespace gridcast::launch {
namespace {

using Pairs = std::map<std::string, std::string>;

Pairs pairs_in(std::string_view line) {
  Pairs pairs;
  for (const std::string_view word : config::words(line, " ")) {
    if (const std::size_t sign = word.find('='); sign != std::string_view::npos)
      pairs.emplace(word.substr(0, sign), word.substr(sign + 1));
  }
  return pairs;
}

class PmiServer : public StartServer {
 public:
  explicit PmiServer(StartTerms terms) : terms_(std::move(terms)) {
    // Each rank is said to have a machine of its own, so that MPICH shares no memory.
    store_["PMI_process_mapping"] = fmt::format("(vector,(0,{},1))", terms_.size);
  }

  void introduce(Rank rank, CommandLine& command) override {
    const auto socket = sockets_[rank] = std::make_shared<LineSocket>(terms_.io);
    command.socket = std::make_shared<os::Descriptor>(socket->open());
    command.variables["PMI_FD"] = std::to_string(command.socket->get());
    command.variables["PMI_RANK"] = std::to_string(rank);
    command.variables["PMI_SIZE"] = std::to_string(terms_.size);
    socket->follow([this, rank](const std::string& line) {
      if (const std::string reply = answer(rank, pairs_in(line)); !reply.empty())
        sockets_.at(rank)->send("cmd=" + reply);
    });
  }

 private:
  // Empty if there is none yet.
  std::string answer(Rank rank, Pairs request) {
    const std::string& command = request["cmd"];
    if (command == "init") {
      note_mpi_stage(launcher_, rank, MpiStage::initialized);
      return "response_to_init pmi_version=1 pmi_subversion=1 rc=0";
    }
    if (command == "finalize") {
      note_mpi_stage(launcher_, rank, MpiStage::finalized);
      return "finalize_ack rc=0";
    }
    if (command == "get_maxes") return "maxes rc=0 kvsname_max=256 keylen_max=64 vallen_max=1024";
    if (command == "get_appnum") return "appnum rc=0 appnum=0";
    if (command == "get_my_kvsname") return "my_kvsname rc=0 kvsname=" + terms_.job;
    if (command == "get_universe_size")
      return fmt::format("universe_size rc=0 size={}", terms_.size);
    if (command == "put") {
      unshared_[request["key"]] = store_[request["key"]] = request["value"];
      return "put_result rc=0";
    }
    if (command == "get") {
      const auto found = store_.find(request["key"]);
      return found == store_.end() ? "get_result rc=1 msg=unknown_key"
                                   : "get_result rc=0 value=" + found->second;
    }
    if (command == "barrier_in") {
      enter_barrier();
    } else if (command == "abort") {
      note_mpi_abort(launcher_, rank, std::atoi(request["exitcode"].c_str()));
    } else {
      launcher_.order_stop(
          {1, fmt::format("rank {} asked to spawn processes or to find a port by its name, and "
                          "--mpi can do neither",
                          rank)});
    }
    return "";
  }

  void enter_barrier() {
    if (++in_barrier_ % terms_.ranks.size() != 0) return;
    terms_.fences.enter(terms_.ranks.size(), base::to_printable(std::exchange(unshared_, {})),
                        [this](const std::vector<std::string>& shares) {
                          for (const std::string& share : shares) {
                            for (auto& [key, value] : Pairs(*base::from_printable<Pairs>(share)))
                              store_[key] = std::move(value);
                          }
                          for (const auto& [rank, socket] : sockets_)
                            socket->send("cmd=barrier_out rc=0");
                        });
  }

  const StartTerms terms_;
  const bootstrap::Mailbox launcher_{terms_.folder};
  std::map<Rank, std::shared_ptr<LineSocket>> sockets_;
  Pairs store_;
  Pairs unshared_;  // Put here since the last barrier.
  std::size_t in_barrier_ = 0;
};

}  // namespace

std::unique_ptr<StartServer> serve_pmi(const StartTerms& terms) {
  return std::make_unique<PmiServer>(terms);
}

}  // namespace gridcast::launch
