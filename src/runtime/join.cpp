#include "runtime/endpoints.hpp"

namespace gridcast {
namespace {

std::unique_ptr<client::Endpoint> open_endpoint(const JoinOptions& options) {
  using runtime::Job;
  try {
    const runtime::Settings settings = runtime::read_settings(options.settings);
    if (!settings.first_map().live(settings.node())) {
      throw std::invalid_argument(settings.shape.describe(settings.node()) +
                                  " is declared dead, so it must not be started");
    }
    Job job = options.exchange ? Job::from_exchange(settings, options.exchange)
                               : Job::from_files(settings);
    return settings.slot() == 0 ? host_node(std::move(job)) : attach_to_node(std::move(job));
  } catch (const std::exception& error) {
    throw JoinError(error.what());
  }
}

}  // namespace

Communicator join(const JoinOptions& options) { return client::open_world(open_endpoint(options)); }

}  // namespace gridcast
