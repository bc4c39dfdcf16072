use super::*;
use crate::config::Tuning;

#[test]
fn a_lone_message_is_granted_whole_only_if_one_socket_holds_it() {
    let tuning = Tuning { fixed_cap_bytes: Some(8 << 20), ..Tuning::default() };
    let config = Config { link: Some(Rate::from_gbps(40.0)), tuning, ..Config::default() };
    let mut controller = Controller::new(&config);
    controller.set_sockets(16, 425_984);
    assert_eq!(controller.lone_bytes(), 425_984);
}
