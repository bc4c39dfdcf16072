package lbgrpc

import (
	"context"
	"path"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// keyInfo tells a call's credentials how well its endpoint protects them.
type keyInfo struct{ credentials.CommonAuthInfo }

func (keyInfo) AuthType() string { return "lanebreak" }

// addCredentials adds the metadata of the connection's credentials, and then that of the call's own, if it has any.
func (c *unaryCall) addCredentials(ctx context.Context, method string, own credentials.PerRPCCredentials) error {
	all := *c.fields.credentials.of(c.conn)
	if bundle := *c.fields.bundle.of(c.conn); bundle != nil && bundle.PerRPCCredentials() != nil {
		all = append(slices.Clip(all), bundle.PerRPCCredentials())
	}
	for _, creds := range all {
		if err := c.ask(ctx, method, creds, codes.Unauthenticated); err != nil {
			return err
		}
	}
	if own == nil {
		return nil
	}
	return c.ask(ctx, method, own, codes.Internal)
}

// ask fails with the code given, unless the credentials' error is a status.
func (c *unaryCall) ask(ctx context.Context, method string, creds credentials.PerRPCCredentials, code codes.Code) error {
	level := credentials.NoSecurity
	if c.endpoint.HasKeys() {
		level = credentials.PrivacyAndIntegrity
	} else if creds.RequireTransportSecurity() {
		return status.Error(codes.Unauthenticated, "lbgrpc: these credentials need an endpoint that has keys")
	}
	info := credentials.RequestInfo{Method: method, AuthInfo: keyInfo{credentials.CommonAuthInfo{SecurityLevel: level}}}
	audience := "https://" + strings.TrimSuffix(*c.fields.authority.of(c.conn), ":443") + path.Dir(method)
	added, err := creds.GetRequestMetadata(credentials.NewContextWithRequestInfo(ctx, info), audience)
	if _, isStatus := status.FromError(err); !isStatus {
		return status.Errorf(code, "lbgrpc: the call's credentials failed: %v", err)
	}
	switch status.Code(err) {
	// gRPC keeps these codes for handlers: gRFC A54.
	case codes.InvalidArgument, codes.NotFound, codes.AlreadyExists, codes.FailedPrecondition, codes.Aborted, codes.OutOfRange, codes.DataLoss:
		return status.Errorf(codes.Internal, "lbgrpc: the call's credentials failed: %v", err)
	}
	c.metadata = metadata.Join(c.metadata, metadata.New(added))
	return err
}
