use super::*;

const BUG: &str = "an example";

#[test]
fn a_test_that_fails_for_its_own_reason_is_an_expected_failure() {
    expect_failure(BUG, "too late", || panic!("it came {} ms too late", std::process::id()));
}

#[test]
#[should_panic(expected = "no longer shows")]
fn a_fix_is_noticed() {
    expect_failure(BUG, "too late", || ());
}

#[test]
#[should_panic(expected = "should fail with")]
fn a_failure_for_another_reason_fails_the_test() {
    expect_failure(BUG, "too late", || panic!("no such file"));
}

#[test]
fn a_figure_is_an_expected_failure_only_above_what_is_right_and_up_to_its_ceiling() {
    let passes = |figure| panic::catch_unwind(|| expect_excess(BUG, "calls fail", figure, 2..=5)).is_ok();
    assert_eq!([2, 3, 5, 6].map(passes), [false, true, true, false]);
}

#[test]
fn a_failure_in_a_process_of_its_own_comes_back_with_its_message() {
    assert!(!is_apart(), "it went wrong");
    assert!(run_again(&[], None).unwrap_err().contains("it went wrong"));
}

#[test]
fn a_network_of_its_own_has_loopback() {
    in_own_network(|| drop(std::net::UdpSocket::bind("127.0.0.1:1").unwrap()));
}
