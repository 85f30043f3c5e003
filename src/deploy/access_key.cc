#include "deploy/access_key.h"

#include <boost/algorithm/hex.hpp>

#include "net/credential.h"

namespace picket {

proto::AccessKey generate_access_key() {
  proto::AccessKey key;
  key.set_id("PK" + boost::algorithm::hex(generate_random_bytes(9)));
  key.set_secret(boost::algorithm::hex_lower(generate_random_bytes(20)));
  return key;
}

}  // namespace picket
