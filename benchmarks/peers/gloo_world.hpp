// Gloo over loopback TCP, as the library under test of collectives.cpp. It reads RANK, RANKS and
// FOLDER. BCUBE=1 picks its other allreduce, in place of the ring.
#pragma once

#include <gloo/allreduce.h>
#include <gloo/barrier.h>
#include <gloo/broadcast.h>
#include <gloo/math.h>
#include <gloo/rendezvous/context.h>
#include <gloo/rendezvous/file_store.h>
#include <gloo/transport/tcp/device.h>

#include <span>
#include <string>
#include <thread>

class World {
 public:
  World() {
    gloo::transport::tcp::attr where;
    where.iface = "lo";
    where.ai_family = AF_INET;
    auto device = gloo::transport::tcp::CreateDevice(where);
    gloo::rendezvous::FileStore store(std::getenv("FOLDER"));
    context_->connectFullMesh(store, device);
  }
  World(const World&) = delete;
  // A rank that closes early fails the others' last barrier.
  ~World() { std::this_thread::sleep_for(std::chrono::milliseconds(100)); }

  int rank() const { return context_->rank; }
  int size() const { return context_->size; }
  void barrier() {
    gloo::BarrierOptions options(context_);
    gloo::barrier(options);
  }
  void broadcast(std::span<double> data) {
    gloo::BroadcastOptions options(context_);
    options.setOutput(data.data(), data.size());
    options.setRoot(0);
    gloo::broadcast(options);
  }
  void allreduce(std::span<double> mine, std::span<double> total) {
    using Sum = void (*)(void*, const void*, const void*, size_t);
    gloo::AllreduceOptions options(context_);
    options.setInput(mine.data(), mine.size());
    options.setOutput(total.data(), total.size());
    options.setReduceFunction(static_cast<Sum>(&gloo::sum<double>));
    if (bcube_) options.setAlgorithm(gloo::AllreduceOptions::Algorithm::BCUBE);
    gloo::allreduce(options);
  }

 private:
  bool bcube_ = std::getenv("BCUBE") != nullptr;
  std::shared_ptr<gloo::rendezvous::Context> context_ = std::make_shared<gloo::rendezvous::Context>(
      std::stoi(std::getenv("RANK")), std::stoi(std::getenv("RANKS")));
};
