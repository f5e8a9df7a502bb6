// Ways for a rank to end or dawdle in the middle of its calls. job.py orders one by writing its
// name into FOLDER/order.PROCESS. Each ending is put on record first, as an "abandons" line.
//
//   exit, _exit, exec, abandon    at once, on a thread that makes no calls
//   fork                          likewise; the child tries a call
//   exit_in_call, exit_0_in_call  on the next thread that has just started a request
//   drop                          that thread destroys its open request
//   dawdle                        the next custom operation outlasts the suspicion timeout
#pragma once

#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <string_view>
#include <thread>

namespace audit {

// Until the thread is stopped, or FOLDER/stop exists.
std::jthread obey_orders(const gridcast::Communicator& world, const std::filesystem::path& path,
                         int record_file);

// Whether this order was waiting for a thread to carry it out. The caller then must.
bool take_order(std::string_view order);
bool an_order_waits();

// Calls exit(), whose first handler spoils the buffers of all calls.
[[noreturn]] void exit_and_spoil(int record_file, int code);

}  // namespace audit
