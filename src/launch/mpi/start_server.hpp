// What an MPI library asks for its rank, the job's size and the others' addresses: PMIx or PMI.
#pragma once

#include <asio/io_context.hpp>
#include <filesystem>
#include <memory>

#include "launch/mpi/fences.hpp"
#include "launch/process/child.hpp"

namespace gridcast::launch {

struct StartTerms {
  asio::io_context& io;
  Fences& fences;
  std::filesystem::path folder;  // The launcher's, which is its mailbox too.
  std::string job;               // A name that is the same on every machine.
  Rank size = 0;
  std::vector<Rank> ranks;  // This machine's, ascending.
};

class StartServer {
 public:
  virtual ~StartServer() = default;
  // Adds what the rank needs to find this server.
  virtual void introduce(Rank rank, CommandLine& command) = 0;
};

// Both throw std::runtime_error.
std::unique_ptr<StartServer> serve_pmix(const StartTerms& terms);
std::unique_ptr<StartServer> serve_pmi(const StartTerms& terms);

}  // namespace gridcast::launch
