picket_add_library(net picket_base OpenSSL::SSL OpenSSL::Crypto)
