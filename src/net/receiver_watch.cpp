#include "net/receiver_watch.h"

#include <pthread.h>

#include <condition_variable>
#include <mutex>

#include "net/interfaces.h"

namespace tw::net {

ReceiverWatch::ReceiverWatch(Duration period)
    : can_starve_(receiving_can_starve()), thread_([this, period](const std::stop_token& stop) {
        pthread_setname_np(pthread_self(), "tw-napi");
        std::mutex mutex;
        std::unique_lock lock(mutex);
        std::condition_variable_any stopping;
        while (!stopping.wait_for(lock, stop, period, [&] { return stop.stop_requested(); }))
          can_starve_ = receiving_can_starve();
      }) {}

}  // namespace tw::net
