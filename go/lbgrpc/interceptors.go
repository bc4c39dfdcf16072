package lbgrpc

import (
	"context"

	"google.golang.org/grpc"
)

// surround puts an interceptor outside all of a server's own. No option comes before [grpc.UnaryInterceptor].
func (f *serverFields) surround(server *grpc.Server) {
	unary, stream := f.unaryInterceptor.of(server), f.streamInterceptor.of(server)
	usersUnary, usersStream := *unary, *stream
	*unary = func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (response any, err error) {
		if usersUnary == nil {
			response, err = handler(ctx, request)
		} else {
			response, err = usersUnary(ctx, request, info, handler)
		}
		return response, f.sendable(ctx, err)
	}
	*stream = func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		if usersStream == nil {
			return f.sendable(stream.Context(), handler(service, stream))
		}
		return f.sendable(stream.Context(), usersStream(service, stream, info, handler))
	}
}

// startInTime is the innermost interceptor. The process may have been paused since any earlier check.
func startInTime(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if err := ended(ctx); err != nil && runOf(ctx) != nil {
		return nil, err
	}
	return handler(ctx, request)
}
