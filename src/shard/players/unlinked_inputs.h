// Opens the inputs that come by no link (see protocol/unlinked.h), for their match's seat and its authority.
#pragma once

#include "base/fair_share.h"
#include "shard/players/ingress.h"

namespace tw {

class UnlinkedInputs {
 public:
  UnlinkedInputs(ShardContext& context, MatchTable& matches, Ingress& ingress, std::uint64_t salt);

  void receive(const Received& datagram);

 private:
  void pass_on(const LocalMatch& local, const between::Up& up);

  ShardContext& context_;
  MatchTable& matches_;
  Ingress& ingress_;
  FairLimit needed_;   ///< For those whose client has no link here.
  TokenBucket twins_;  ///< For the rest, whose inputs most likely came by that link too.
};

}  // namespace tw
