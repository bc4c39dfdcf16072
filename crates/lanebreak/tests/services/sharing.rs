//! One service, called by several endpoints.

use lanebreak::{Endpoint, Key, Service};
use lanebreak_test_support::in_own_network;

use crate::{caller, server_at, who};

#[test]
fn one_endpoints_wrong_key_does_not_keep_another_from_a_member_that_is_back() {
    in_own_network(|| {
        let stranger = Endpoint::builder().keys(Key::generate()).bind("127.0.0.1:0").unwrap();
        let owner = Service::new(["127.0.0.2:7400"]).unwrap().by_key("key");
        who(&stranger.fail_fast(), &owner).unwrap_err();
        let _server = server_at("127.0.0.2:7400", "back");
        assert_eq!(who(&caller(), &owner).unwrap(), "back");
    });
}
